# Commands per core at a p99 of 100 ms

## Problem

Three pinned one-core nodes with a million devices and 100 clients held 20,000 commands/s per core with a p99 of 70 to 465 ms, at 43.7 µs of server CPU for each command. The target is 30,000.

## Method

`bench --tls --devices 1000000 --clients 100 --warm-up-rate 45000 --warm-up-seconds 15 --duration-seconds 120`. Each second's p99 was set beside each thread's CPU time from `/proc` and the safepoint log.
The comparison of builds ran on an otherwise idle 32-core AMD EPYC virtual machine. The profiles, by async-profiler, ran on a shared one with a load of 30 to 45, where a command took 49 to 65 µs.
They therefore give shares, not times, and each is one run.

## Result

`adb5f1cb` and `b0528d13` ran alternately with seeds 6201 to 6203. Each run had two cells side by side, one at each rate. The newer build has the changes below up to the snapshot's blocks, and also the
[new priorities](thread-priorities.md) and [rounds](fixed-cost.md). No run had a violation, and the energy served was equal to 0.05 points in each pair.

| Commands/s per core | Build | p50, ms | p99, ms | p99 of the median second, ms | Refusals | CPU per command, µs |
|---|---|---|---|---|---|---|
| 20,000 | Old | 43, 30, 32 | 262, 73, 98 | 97, 63, 67 | 117, 0, 0 | 47.0, 44.2, 44.5 |
| | New | 41, 45, 60 | 107, 94, 668 | 79, 78, 115 | 0, 0, 3,862 | 41.8, 37.3, 45.2 |
| 25,000 | Old | 52, 34, 35 | 840, 113, 133 | 114, 72, 74 | 3,031, 0, 0 | 38.8, 37.3, 37.9 |
| | New | 56, 50, 71 | 116, 108, 2,867 | 108, 94, 144 | 0, 0, 14,087 | 34.8, 32.7, 38.0 |

**No rate held in three runs of three, and 30,000 was not tried.** Equal work took up to a quarter more CPU in one run than in the next. That exceeds every gain below, and the slowest run of each build overloaded both cells.

| 20,000/s, median of the three runs, % of a core | Markets | Event loop | Raft, log and other threads | Compilers | Snapshots and copies | Compression | Collector |
|---|---|---|---|---|---|---|---|
| Old | 49.7 | 22.8 | 7.1 | 5.2 | 3.2 | 0.5 | 0.8 |
| New, mostly in long rounds | 47.8 | 17.1 | 6.2 | 5.2 | 2.1 | 0.8 | 0.6 |

| At both rates, over all runs and nodes | Old | New |
|---|---|---|
| Median young pause, ms | 23 to 27 | 17 to 23 |
| Growth of the old generation in 120 s, MiB | 141 to 468, median 301 | 92 to 227, median 115 |

There was no full collection. The growth includes the book's own, so one still comes, after about 2.6 times as long. No run of 30 minutes has checked that.

### The last comparison

`adb5f1cb` and the code of `3a97c65e` ran alternately in the same way, on another host. That build no longer holds long rounds on loopback. No run had a violation, and the energy served was equal to 0.02 points in each pair.

| Commands/s per core | Build | p50, ms | p99, ms | p99 of the median second, ms | Refusals | CPU per command, µs |
|---|---|---|---|---|---|---|
| 20,000 | Old | 39, 65, 57 | 132, 3,621, 7,111 | 89, 169, 116 | 0, 4,374, 11,494 | 45.9, 48.9, 48.3 |
| | New | 71, 68, 63 | 5,276, 2,327, 569 | 159, 153, 121 | 15,454, 14,242, 2,365 | 46.8, 46.2, 46.3 |
| 25,000 | Old | 51, 346, 240 | 330, 24,642, 29,360 | 111, 13,828, 19,399 | 0, 69,051, 50,022 | 38.1, 41.1, 39.8 |
| | New | 194, 70, 92 | 22,938, 2,179, 5,636 | 10,093, 150, 971 | 63,987, 13,404, 30,774 | 39.4, 38.2, 38.5 |

**No gain.** Both rates exceeded this host's capacity for both builds, so the runs do not show which rate holds. The old runs waited 3, 6 and 65 core-seconds for the host, and the new ones 30, 3 and 3.
The new build's median p50 at 20,000 is above the old one's range, and it had refusals in every run. That was not traced.

## The slowest 1%

| Cause | Evidence | Change |
|---|---|---|
| Rounds of 40 ms on a core with a reserve | Below | They end with the waits where packets are cheap |
| A standby's copy of a snapshot | Most of the old build's worst seconds. The event loop rose from 22 points to as many as 32, and snapshots and their transfer from 3 to as many as 19 | None |
| Young collections | Every 3 to 4 s on each node, and a command passes up to three nodes. The longest, of 42 to 55 ms, fell mostly into snapshots | [Reused blocks](bugs/bug-snapshot-blocks-were-not-reused.md), and fewer surviving objects |
| A safepoint for inline caches, once a second | Up to 24 ms on a full core, until the thread with the lowest priority had run. Three nodes had 111 of over 3 ms in 79 s | Once a minute. A full buffer of those caches then caused three in 100 s, none over 5 ms |
| The compilers | 6 to 13 points in the first 40 s, and up to 34 in one second | None; see below |
| A leader's entry shares the core | It takes 1.6 times its CPU time at the median. Of the slowest 3% of entries, 45% waited for the shard's earlier entry or tick, 34% were preempted, 15% met a collection, and 6% a slow commit | None |

### The minute of long rounds

The newer build held long rounds for a minute after any three saturated samples, as in the warm-up or a copy. It thus spent most of each run in them, at 72 to 85% of a core. In its first run at 20,000, the median second's p99
was 84 to 99 ms until they ended, and 62 to 79 afterwards. The minute was meant for machines whose packets are costly, and now applies only there. **That change came after the comparison, and has not been timed.**

## Each change

Points are of a core at 15,000 commands/s, from two nodes before and two after. Both profiles have compressed references, and their ticks took 22.3 and 22.2 points. Ratios are from
`CellBenchmark 1000000 3 7 warm:20000:8 a:20000:10 b:20000:10`, side by side, with a command's time divided by the same process's ticks. Its events were equal.

| Change | Measure | Before | After |
|---|---|---|---|
| [Compressed references on a large machine](bugs/bug-large-machines-lost-compressed-references.md) | A command, one process against two | 1.05 | 1 |
| The collector packs a feeder's 80 hot objects into 49 cache lines, and the prefetch reads all of their list | A command, two processes each | 1 | 0.96 |
| | Their prefetch, points | 2.6 | 2.3 |
| The objects that recent fixes added to each trade are prefetched, or not read | A command | 0.96 | 0.93 |
| | `isHeld`, points | 0.57 | 0.12 |
| `DecisionIndex` sorts only for a search | Points | 0.90 | 0.44 |
| The wait's reason reuses the command's sums of the home's bookings | Points | 0.63 | 0.48 |
| A quote's prices are one array, not an object for each slot | Copying survivors, points | 0.32 | 0.20 |
| | Reading quotes, points | 0.96 | 1.05 |
| A second list of the feeders' hot objects, in `DeviceIndex` (not kept) | Locating and finding the device, without the hash, points | 1.7 | 1.7 |
| Decode one window of commands at a time, which also bounds the objects of a large entry. Measured with a short path for varints of one byte, which was not kept | Decoding, hashing ids and encoding events, points | 2.4 | 2.3 |
| The parallel collector with one thread; a tenuring threshold of 1 (not kept) | Median pause on one node each, ms | 33 | 33; 29 |
| C2's thresholds times ten, with trap limits of 1 (not kept) | C2 and code that it has not compiled, points | 8.4 and 5.2 | 4.2 and 10.6 |

## The roofline

The two rates of the old build give 11.5 µs for each further command, on both replicas together, and none for the event loop. The rest, in rounds of 20 ms, does not grow with the rate:

| Part | Points |
|---|---|
| Ticks, curves and passes over queues, on two replicas | 27 |
| Event loop | 22 |
| Raft, log and collector | 8 |
| Compilers, in the mean | 5 |
| A copy of a snapshot, while it runs | 15 |

Without a copy, a core is full at (100 − 62) ÷ 1.15 = 33,000 commands/s. During one it is full at **20,000**. A deficit of a few seconds decides the p99, because the fair queue gives all of it to the largest clients.
With the [floor of 2.9 µs](where-time-goes.md#the-limits) for a command, the same fixed costs would allow 79,000.

## What stands in the way

- **The fixed 62 points, and the copy.** 30,000 with a copy needs 11 points fewer for the mean alone. No method of the markets or the event loop has more than 3 points, and few have 0.5.
- **Long rounds save 7 points, but cost 15 to 25 ms of the p99.** At 25,000 they gave 108 and 116 ms in the two runs that kept up.
- **A slower copy** would halve its 15 points at 12 MiB/s, and add about 3.5 s to the replay after a failure during it. [It has not been timed](#a-comparison-without-a-result).
- **A follower's entry that has begun** shares the core with its node's leader. Pausing it between two windows of commands would save the leader half an entry, about 3 ms in the mean. It has not been timed either.

**Wrong guesses:** that the starved compiler leaves hot code slow. Code that it had not compiled was 5 points, and 1.3 of them in the markets. And that less CPU would by itself lower the p99.

## A comparison without a result

Two variants were built on `f9e0af1f`. **Neither has a measurement, so neither was kept.**

| Variant | Change | Expected cost, by reading |
|---|---|---|
| A slower copy | `getDeferredCopyBytesPerSecond` is 12 MiB for each core instead of 24. `SnapshotCatchUp` starts at 80% of its limits, so that the largest lag stays about the same | At least a quarter more copies |
| That, and a yield inside an entry | `BatchExecutor.loadWindow` first calls `ApplyLoop.yieldToLeaders` | The follower waits with its state's lock, and its ticks still do not yield |

The base and both variants ran side by side at 20,000 commands/s per core for 120 s, three times, on an otherwise idle 32-core machine. The script's timeout of 235 s ended all nine cells before they reported, the base's too.
Such a run had taken about four minutes before, so that timeout left no margin. The logs were not kept.

By reading:

- **Nothing keeps the three shards' copies apart.** Equal shards reach the limit of 15 s [together](background-work.md#the-cause), and the rate limit applies to each copy. A node that receives one copy and serves another thus moves 48 MiB/s.
- The source verifies each file before its first chunk, and the standby after its last. Both do so at nice 0, outside the rate limit.
- The limit of 6,000 entries starts a copy, and the standby defers further entries until that ends.

## The advance share's releases

[The fixes of 0.4.0](cost-of-0.4.0.md) lowered the firm share from 50.9 to 47.3%, and raised the schedule changes from 1.17 to 1.62 for each command. The suspicion was that
[the fix](bugs/bug-revision-bypassed-rationing.md) releases more than its rule needs. **It does not.** `CellBenchmark 100000 1 7 warm:6000:15 high:6000:40`, whose counts are exact:

| An amendment releases what exceeds its advance share | Firm share after the placements, % | After 15 s of amendments | After 55 s | Changes for each command |
|---|---|---|---|---|
| No | 48.07 | 49.73 | 51.30 | 1.27 |
| **Yes** | 48.07 | 48.05 | 47.88 | 1.74 |

The benchmark's amendments move an order's energy at random between 60 and 140% of its nominal value, so the mean order stays the same, and so should its firm share. Without the release, each order kept the share of
the largest energy that it had ever named. The 50.9% were therefore the bug itself. A rise books more and a fall now releases it, which accounts for the further changes.

Of 200,000 commands, 36,820 released for the advance share. None of them ended below its limit, and none booked again in the same command. Nobody need be waiting for that headroom: it is kept for the orders that arrive later.

One difference remains. A placement rounds its share up to a whole slot at the minimum power, while a release shortens the last fill. Such a release has 2.03 changes, against 1.75 without a minimum power.
Rounding up there too would save about 2% of all changes, but small amendments in a row would then never release that fill. It was not built.

The order's row stays at 104 bytes. Each command reads two of its five new columns, and the wait's reason needs a third. Moving the other two to a table of their own would save 8 of those bytes, and was not built.
