# Cutting off a leader could cost 3 s

- **Found by** `fault-check --moves`, and again with `--seed 7409 --moves --tls`, where one isolation of eleven in two runs cost 2,979 ms.
- **Evidence.** The successor served after 0.75 s, and the direct and gateway streams resumed at once. Only the relay's path waited, on one shard. No move was involved.
- **Cause,** inferred from those times. An earlier fault had put that shard on a direct call. That fallback expired during the election, so the client returned to the relay, on the isolated node.
  That node still led for 1.4 s, and accepted the call, which restarted the client's wait.
- **Fix.** The fallback lasts while its direct call is silent.
- **Test.** `RelayFallbackTest.doesNotEndWhileTheDirectLeaderIsSilent` covers the rule, and not the whole sequence.
- **What remains.** A client whose relay is the isolated leader waits about 2 s, because that node refuses no call until it steps down. Refusing after 700 ms without a majority was not built:
  it would also make clients repeat their batches whenever a cell's last follower is slow.
