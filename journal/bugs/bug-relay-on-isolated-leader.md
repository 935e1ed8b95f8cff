# Cutting off a leader could cost 3 s

- **Found by** `fault-check --moves`, and again with `--seed 7409 --moves --tls`, where one isolation of eleven in two runs cost 2,979 ms.
- **Evidence.** The successor served after 0.75 s, and the direct and gateway streams resumed at once. Only the relay's path waited, on one shard. No move was involved.
- **Cause,** inferred from those times. An earlier fault had put that shard on a direct call. That fallback expired during the election, so the client returned to the relay, on the isolated node.
  That node still led for 1.4 s, and accepted the call, which restarted the client's wait.
  Without such a fallback, that relay still refused no call until it stepped down, after up to 1.75 s. That cost 2,506 ms with `--seed 7411`.
- **Fix.** The fallback lasts while its direct call is silent. A relay ends the calls to its own leader once no follower has answered for 700 ms.
- **Tests.** `RelayFallbackTest.doesNotEndWhileTheDirectLeaderIsSilent` and `FailoverTest.isolatedLeaderKnowsThatItIsCutOffBeforeItStepsDown` cover the two rules, and not the whole sequence.
- **Cost.** Clients of that relay repeat their batches if a cell's last follower is silent for 700 ms.

With both, twelve isolations of `--nodes 3 --rate 600 --seed 7412 --tls --moves` cost a median of 1,427 ms and at most 2,144 ms, on a busy machine.
