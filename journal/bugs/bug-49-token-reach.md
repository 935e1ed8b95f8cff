# Tokens reached too far

- **Found by** an independent stress test, an independent test of the operator's tools, and the project's records.
- **Symptom.** A node that restarted while its peers were frozen accepted a revoked operator token. So did a node with the data of
  `cluster init` after its peers had been replaced, and it never rejoined. A token for `acme` reached `acme2-ev`.
- **Cause.** A node trusted its cached tokens for ever. It read `membership.txtpb` only with an empty disk. A scope used `startsWith`.
- **Fix.** A node serves tokens only within 30 s of an answer from another node, or from its own control leader after a forced recovery.
  When its peers are silent it also asks other members and those of its bundle. A prefix cannot end inside a run of letters and digits.
- **Tests.** `TokenReachTest` has a case for each, which fails without its fix, and an expected failure for what is open.
- **Cost.** A lone node answers `/metrics`, the dashboard and everything else but `cluster status` with 503. A stored prefix such as `ev`
  no longer covers `ev1`; such a fleet needs ids with a separator, or one prefix for each first word.
- **The reply.** A revocation reported plain success whichever nodes had it. It now lists those that did not report its version, and the
  CLI exits with 1. `TokenReachTest.revocationListsTheNodesThatHaveNotConfirmedIt` fails without that.
- **Open.** Two or more nodes that are cut off together confirm each other, and accept a token that was revoked meanwhile. Refusing would
  stop a cut-off cell's trading, which the brief requires, since such a cell cannot tell a partition from a failed control shard. Its nodes receive
  the same messages in both cases, so no rule can serve one and refuse the other. Refusing only operator tokens would block deratings in that cell.
  A lone node accepts the token for 30 s, and for `cluster status`; any timeout above zero leaves such a window, unless a revocation waits for it to pass.
  `ControlStateTest.cacheThatMissedARevocationDoesNotServeTheToken` is an expected failure for the 30 s. It uses two caches and no network, so it
  would not detect a revocation that waits.
