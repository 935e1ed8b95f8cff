# Waits of over 2 s after a kill or slow writes

[Backlogs](../backlogs.md) has since replaced what this entry says of lagging followers, and their expected failures.

- **Found by** `fault-check`, with seed 11 and all extra workloads, and in runs with `--moves`.

| Wait | Evidence | Cause | State |
|---|---|---|---|
| 11 s, seed 3 with moves | The checker sent its commands up to 7.9 s late, from before the fault, and every feeder of both cells waited alike | The checker was overloaded. No move was involved | No bug of the cluster |
| 2.3 s, seed 5 with moves | 11 s after the fault began, neither cell answered or quoted for 1.8 s | Not traced. It was no failover | Open |
| 3.9 s at a moving feeder | A deposed leader's driver logged that it lacked the package, and the move ended 3.7 s later | That driver had committed the freeze through the new leader, whose own driver had yet to get there | Fixed |
| 2.6 and 3.6 s, late in a run | A gateway relayed the decision 2 s before the direct stream answered. In a second run, 15 of 18 stack samples of response threads were in a chain walk | A repeat of an old command reads every later event of its device, a compressed block for each, and the stream's other replies wait. A new leader has no cached positions | Fixed |

**Fix.** A driver checks that its node still leads before it freezes or aborts (`MoveDriverTest.aDeposedLeaderDoesNotFreezeTheMarkets`, which fails without that).
The check now applies the 2 s limit in runs with moves too, at the feeders that did not move.

**Old repeats.** Every replica keeps a `DecisionIndex` of each device's every 16th decision, and stores it in its snapshots. `OldRepeatTest` was an expected failure, and now
passes unchanged. The index has at most 32,768 entries for a shard, and then doubles its stride. A retryable answer was rejected, because it would still hold the device's
later commands, and skip links because they change the history's format.

The last two rows are from this run on four busy cores, in which 3 of 12 slow leaders and none of 12 kills broke the limit. Its repeat, also before the fix and with stack sampling, waited 2.0 and 2.1 s for slow leaders and 2.7 s after a kill.

```sh
./gridmarket fault-check --faults 24 --nodes 3 --kinds KILL_LEADER,SLOW_WRITES --moves --seed 11 --clock-speed 360 \
  --extra-workloads sells,relief,fixed_power,negative_capacity,republication
```

Seed 11 with seven nodes and 50 faults of all kinds saturated those cores. Its two kills waited 2.0 and 5.2 s. After the second, the new leaders served within 1.2 s, and most
devices of each feeder waited, so that was no relief lock.

## Waits of 2.1 s with seeds 1 and 4

`fault-check --faults 20 --seed 1 --clock-speed 360 --kinds KILL_LEADER,SLOW_WRITES` reproduced such waits under slow writes, on five cores that were 90 to 99% busy.
A build with trace lines gave these times for three slow leaders and one kill.

| Step | Time, s | Change |
|---|---|---|
| Detecting slow writes | 0.91 to 0.98 | The lag rule began its 400 ms only after the follower had applied the entry. The rule for blocked writes begins once it has stored it (`SlowLeaderDetectorTest`) |
| From the transfer or the suspicion until the successor serves | 0.2 to 0.4 | None |
| Until clients connect | 0.04 to 0.2 | Since they ignore an elected replica until it serves, they had probed it only every 75 ms. For the first 3 s that is now 15 ms (`ShardLeaderTest`) |
| Each old repeat, in the first two minutes | Up to 0.24 | The index |

A first version of the new rule also chose a follower that was 50 entries behind, which then needed 1 s to serve. With it, that command waited over 2 s four times, against once before.
The rule now needs a follower that has applied as much as the leader. That command was not run on the final version.

The original commands then ran once each on those five cores. The earlier runs had shared 18 cores among three checks, so the columns do not isolate the changes.

| Seed | Fault | Before, s | After, s |
|---|---|---|---|
| 1 | Kills | 2.08, 0.85, 2.10 | 1.58, 0.29, 0.73 |
| 1 | Slow writes | 1.67, 1.12, 1.33 | 1.89, 1.03, 0.98 |
| 4 | Kills | 1.00, 1.66, 0.92 | 0.32, 0.98 |
| 4 | Slow writes | 2.10, 0.95, 1.18 | **2.19**, 1.29 |

Seed 1 passed. Seed 4 still failed at its sixth fault, and was stopped after about 56. There each write takes 125 ms, so the leader keeps storing and applying, and with
eight entries in flight its lag grows slowly. It transferred after 1.8 s.

## Writes of 125 ms

- **Cause:** a trace of the reports showed slow detections when the only executing follower was in its backoff, which doubles the lag rule's 400 ms. Eight entries in flight bound the lag to about 1 s,
  and the follower's batches hide up to 250 ms of it, so that rule fired late.
- **Fix:** the rule for slow entries counts from the follower's write, and ignores the backoff. It needs a saturated leader and a follower that is four times as fast, as the saturation rule does.
- **Measured:** six faults with 125 ms writes on three nodes with `--standby` waited 1.17 to 1.79 s before, and 0.75 to 0.88 s after. In 16 other faults on three saturated cores, the new rule held once,
  and there were three transfers against one before. Those are single runs.
- **Test:** `SlowLeaderDetectorTest.detectsSlowEntriesWithinASecond`, whose four cases with a backoff fail without the fix.
- **Open:** the limit is still missed on busy cores. On four of them, `--nodes 3 --faults 10 --seed 4 --standby --retention-seconds 120 --kinds KILL_LEADER,SLOW_WRITES` waited 2.3 and 1.7 s for its first two faults with 125 ms writes,
  and 4.5 s for 2 s writes, just after healthy entries had taken 0.9 and 1.3 s. In the 2.3 s case two shards were transferred within 0.7 s and the third after 2 s, which was not traced.
  [A rule for a growing lag](../slow-leader.md#a-lag-that-grows-slowly) came later.
