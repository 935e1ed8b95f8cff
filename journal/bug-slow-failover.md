# Waits of over 2 s after a kill or slow writes

- **Found by** `fault-check`, with seed 11 and all extra workloads, and in runs with `--moves`.

| Wait | Evidence | Cause | State |
|---|---|---|---|
| 11 s, seed 3 with moves | The checker sent its commands up to 7.9 s late, from before the fault, and every feeder of both cells waited alike | The checker was overloaded. No move was involved | No bug of the cluster |
| 2.3 s, seed 5 with moves | 11 s after the fault began, neither cell answered or quoted for 1.8 s | Not traced. It was no failover | Open |
| 3.9 s at a moving feeder | A deposed leader's driver logged that it lacked the package, and the move ended 3.7 s later | That driver had committed the freeze through the new leader, whose own driver had yet to get there | Fixed |
| 2.6 and 3.6 s, late in a run | A gateway relayed the decision 2 s before the direct stream answered. In a second run, 15 of 18 stack samples of response threads were in a chain walk | A repeat of an old command reads every later event of its device, a compressed block for each, and the stream's other replies wait. A new leader has no cached positions | Open |

**Fix.** A driver checks that its node still leads before it freezes or aborts (`MoveDriverTest.aDeposedLeaderDoesNotFreezeTheMarkets`, which fails without that).
The check now applies the 2 s limit in runs with moves too, at the feeders that did not move.

**Old repeats** (`OldRepeatTest`, expected failure). Replies are ordered, so a slow one cannot be passed. Answering it as retryable would still hold that
device's later commands for the whole walk. A fix needs a stored index of decisions or skip links in the history, and was not built.

The last two rows are from this run on four busy cores, in which 3 of 12 slow leaders and none of 12 kills broke the limit. Its repeat, also before the fix and with stack sampling, waited 2.0 and 2.1 s for slow leaders and 2.7 s after a kill.

```sh
./gridmarket fault-check --faults 24 --nodes 3 --kinds KILL_LEADER,SLOW_WRITES --moves --seed 11 --clock-speed 360 \
  --extra-workloads sells,relief,fixed_power,negative_capacity,republication
```

Seed 11 with seven nodes and 50 faults of all kinds saturated those cores. Its two kills waited 2.0 and 5.2 s. After the second, the new leaders served within 1.2 s, and most
devices of each feeder waited, so that was no relief lock.
