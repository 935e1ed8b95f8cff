# Commands waited for seconds when a shard returned to a new spare

- **Found by** a run on 48 machines, where commands waited up to 8.1 s while three spares joined.
- **Cause.** The balancer returned the shard as soon as that one replica had caught up. The spare's core was then saturated by its other replicas and its compilers, and the leader's code had never run.
- **Fix.** In a replica's first two minutes, its shard returns only once its node has had a tenth of a core idle for 3 s. A node that others saturate does not count, so a busy shared machine delays no return.
- **Test.** `CoreAvailabilityTest.isSaturatedOnlyByItsOwnWork` covers the measure. The wait itself is shown only by the runs below.
- **Cost.** `cluster wait-ready` can take up to two minutes after a restart under load.

Four pinned nodes had 300,000 devices, 4,000 commands/s and 100 clients. Each core lost 10% to a real-time process and 25% to an ordinary one, as in [the model of steal time](../leader-changes.md).
One node was killed, and the spare replaced it after 30 s. One run each, with seed 7404, on a busy virtual machine:

| The shard returns | Seconds after the kill | Longest wait at the return, ms |
|---|---|---|
| When its replica has caught up | 54 | 4,686 |
| 30 s after that | 82 | 2,310 |
| When the node has idle time | 95 | 1,688 |

No membership change failed in those runs. The kills themselves cost 1,589, 930 and **2,851** ms.

## Still open: `wait-ready` under sustained overload

It took 131 and 127 s after a restart at twice the capacity. An overload leaves no idle time, so the warm-up lasts its full two minutes. `LeaderReturnTest.readinessDoesNotWaitForTheIdleTimeOfACaughtUpNode` is an expected failure.
Ignoring the warm-up, as `wait-ready` does with a backoff, was rejected without a run. A rolling restart would then hand shards to a cold node, as in the table's first row.
