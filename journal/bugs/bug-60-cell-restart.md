# A busy cell's restart takes over 90 s

[Backlogs](../backlogs.md) has since replaced what this entry says of lagging followers, and their expected failures.

- **Found by:** `tools/measure_recovery.py cell work --devices 100000 --rate 6000 --warm-up-seconds 5 --duration-seconds 170`, which puts three nodes
  with 100 clients on one core. It is **still open** there.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| An elected replica names itself with term 0 until it has applied its log. Clients adopted it, were refused, and tried again after 15 ms | They ignore that claim | `ShardLeaderTest.doesNotAdoptAnElectedReplicaUntilItServes` |
| Each client probed each replica every 75 ms for the whole outage | After 3 s without a leader, the interval grows to 2 s | `ShardLeaderTest.probesOftenDuringAFailoverAndRarelyDuringALongOutage` |

**Cost:** After an outage of 19 s or more, a client finds the new leader up to 2 s later.

## Open

The fixes did not shorten that run. One run each, on a busy machine:

| Build | Until every shard has a leader, s |
|---|---|
| `409ca6ed` | 237 |
| With a leader's snapshot after 12 s of apply time | 287 |
| With those snapshots and both fixes | 244 |

The core is saturated before the kill, with repeated elections, and most replicas had taken no snapshot by then. After the restart, the last build's nodes spent 38% of their CPU in
the event loop, much of it on calls in code that was not compiled yet, 23% in the compilers and 24% on the replay. Votes and heartbeats timed out, and each election gave the
priority to another replica. Election timeouts that grow with repeated elections were not tried.

Those snapshots were reverted. With them, the herd that finds the capacity left 500 to 662 MiB of heap on the three nodes, although an earlier run had stayed under the limit of 512. One run without them left
315 to 447 MiB. So only size and count bound a leader's log, which is an expected failure in `SnapshotTriggerTest`.

`SequencerTest.leavesHalfOfTheCoreToALaggingFollowerWhileTicksAreSlow` is an expected failure for the unbounded backlog that a follower must replay. No test shows the repeated elections.
