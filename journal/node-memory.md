# A node's memory outside the markets

## Problem

With a million devices and one order each, a node had 555 bytes per device against a target of 500: 441 in the markets, 97 of other heap and 17 of direct buffers.
Its resident size was 2,340 bytes per device.

## Where it was

The Raft log and history indexes were the suspects. A heap dump, attributed by the shortest path from a root, showed that they hold at most 3 MB.

| Part | MB | Change |
|---|---|---|
| Unreachable `int` arrays | 55 to 80 | The serial collector leaves up to 5% of the old generation as filler, and `GC.class_histogram` counts it. `MarkSweepDeadRatio=0` |
| The snapshot encoder's buffers, at the size of the largest substation | 20, after the first snapshots | Freed after each snapshot |
| Direct buffers: Netty's pool, gRPC's own pool, and the JDK's buffers for each thread | 13 to 18 | 7 to 9, with one pool of 1 MiB chunks and a limit for each thread. Measured only together |
| Bouncy Castle's signed manifest and provider, which Netty loaded to read a key | 5 | A node no longer loads it |
| Raft's recycled buffers | 2 | Not recycled |
| Jar indexes, classes, ring buffers, routing, quote subscriptions | About 18 | None |

Most of the excess was therefore an error of measurement. An [earlier histogram](order-path.md#what-did-not-help) took the filler for the markets' arrays.

At `8785d29`, three virtual machines with a million devices, 1,000 commands/s and seed 11100 each had 460 MB of live heap and 7 to 9 MB of direct buffers:
**467 to 469 bytes per device**. The JVM's code, classes and stacks are another 130 MB, whatever the number of devices.

## The heap's size

One run each, on cells of one-core virtual machines with a million devices. The two 26-minute runs were on different machines; they cross a slot boundary, and their books nearly double.

| Load | Heap, young generation | Resident, MiB | Median young pause, ms | Full collections on each node | p99, p99.9, maximum, ms | Oldest quote, ms |
|---|---|---|---|---|---|---|
| 10,000/s for 26 minutes | **2 GiB, 512 MiB** | 2,226 | 21 to 25 | 0 | 38, 54, 222 | 487 |
| | 1 GiB, 128 MiB | 1,197 | 12 to 15 | 2 or 3, of 169 to 296 ms | 38, 65, 528 | 731 |
| 72,000/s for 110 s | **2 GiB, 512 MiB**, [alternating three intervals](order-path.md#one-batch-for-each-entry) | 2,228 | 17 to 23 | 0 | 72, 107, 207 | 365 |
| | 1 GiB, 128 MiB | 1,198 | 9 to 15 | 1 or 2, of 169 to 325 ms | 108, 492, 745 | 859 |

One node with 768 MiB and a 48 MiB young generation was 983 MiB resident, and had four full collections in its first two minutes at 10,000/s.

The default stays at 2 GiB. Half of it meets the targets at the daily peak, but misses a p99 of 100 ms at a rate that the default sustains, and a dedicated machine has no
other use for the memory. The default only postpones a full collection: after 26 minutes, one node's old generation was nearly full.

## The cost of the estimate

Every replica measured its markets' memory once a second, and the measurement visits every order to count the fills that queued ones will add. With a million devices and
10,000 commands/s that was 18.7 ms of each second on a node, and the largest item of the apply threads outside the markets.

`MemoryEstimate` now measures every 8 s. It returns to once a second after an operation or 50,000 commands, and while any node of the shard is at 80% of its limit, because the
counter of admitted bytes omits devices and order rows. It takes **3.1 and 2.9 ms**, in one profile of the old code and two of the new
([conditions](stored-results.md#what-a-follower-spends)). Above 50,000 commands/s for each shard it saves nothing. A running count in the order table would, but a queued order's
estimate depends on the time.

The price: below 80%, growth that no command or operation causes can stay unseen for 8 s instead of 1.

## What is promoted

A full collection takes about 0.4 s, against a target of 100 ms in 30 minutes of the peak. The serial collector has one whenever the old generation is full, so the question is what fills it.
async-profiler's `alloc=1m,live` answers that, because an object that died in the old generation still looks live to it.

`bench --tls --devices 1000000 --clients 100 --rate 10000 --seed 9103`, for 140 s after the warm-up. The figures are for all three nodes.

| Source | MB | Change |
|---|---|---|
| The encoder's buffer, which grows to the largest market in each snapshot | 190 | The next snapshot reuses it |
| Order tables, which grow by a fifth | 79 | None |
| Schedule arenas | 66 | None |
| Hash maps of unsettled ids and delivered floors | 28 | None |
| Everything else | 51 | None |

Two sources are rarer, and each is as large as a shard's state, 170 MB.

| Source | Change |
|---|---|
| A leader's snapshot waits on the heap for its file. So does a follower's until its thread has opened the file | Later snapshots reuse the blocks |
| A replica loads a snapshot, as a standby does after an overload | None. Filling the book causes one or two |

Both pools hold **weak** references. A promoted buffer stays until the next full collection anyway, so reusing it costs nothing, and the live heap does not grow.

### Young pauses

Two thirds of a young pause scan dirty cards, and one third copies survivors. Nearly everything that survived two collections survived all fifteen, and was copied each time.
`CellBenchmark 1000000 3 9110 peak:3333:240` with `-Xmn160m -XX:SurvivorRatio=1` ran once with each threshold, side by side.

| `MaxTenuringThreshold` | Mean of the last 180 pauses, ms | Promoted meanwhile, MiB |
|---|---|---|
| 15 | 16.3 | 383 |
| **2** | 13.3 | 396 |

### A leader's snapshot

The leader encoded all markets in one pause of its apply thread, because a low-priority thread that holds the state's lock can stall it. Encoding a shard took 51 to 84 ms. A thread of normal priority now
encodes one market at a time, and entries encode only the markets that they change. A packed table that has not changed since its last compaction is no longer compacted again. Neither change was timed by itself.

### Thirty minutes of the peak

`bench --tls --devices 1000000 --clients 100 --rate 10000 --duration-seconds 1800 --seed 9108`, once, on three pinned nodes of a busy machine, with `-Xms2700m` and the changes above. The book grew to 1.9 million orders.

| Node | Old generation after the warm-up, MiB | Passes 1,536 MiB, the earlier size, after | At the end, MiB | Median young pause, ms | Longest pause, ms |
|---|---|---|---|---|---|
| First | 873 | 15 minutes | Full at 2,188, after 29.5 minutes | 29 | **531** |
| Second | 912 | 17 minutes | 2,143 | 31 | 53 |
| Third | 1,014 | 16 minutes | 2,029 | 31 | 79 |

**The target is missed.** The default is now `-Xms2600m`, which a machine of 4 GB allows. Its old generation of 2,088 MiB would have filled on two nodes, after 25 minutes or more. That only postpones the collection.

A second profile of 150 s found the encoder's buffer down from 190 MB to 2. **What stands in the way** is 102 MB of order tables, 43 of arenas and 23 of unsettled ids, out of 319: an array that grows by a fifth leaves five times its growth behind.
The snapshot's blocks were another 87, which happens once. Tables in fixed pages would leave nothing, but add a dependent load to each access. Growing by half would save about 190 MB of the 1,200, and cost 13 bytes for each device. Neither was built.

### Reusing outgrown arrays

Feeders differ in size, so the array that one table has outgrown soon fits another. `IntArrayPool` rounds the lengths of tables and arenas to four for each doubling, and holds outgrown arrays by weak references.
[An earlier pool](command-cost.md#what-stands-in-the-way) had 4 MB, and was judged by the speed of a command.

`CellBenchmark 1000000 3 9203 peak:3333:600 peak:3333:600 peak:3333:600` with a node's heap options, once each, side by side. Served energy was equal, and the time of a command differed by under 10%, in both directions.

| Option | Old generation after a fifth of the collections, MiB | After 30 minutes |
|---|---|---|
| Grow by a fifth, as before | 1,191 | 1,945 |
| Grow by half | 1,233 | 1,762 |
| **The pool, and the next length** | 1,077 | **1,327** |
| The pool, and growth by at least a quarter | 1,102 | 1,361 |

On real nodes of a busy host, at 10,000 commands/s with the pool, every node still had a full collection of 430 to 507 ms within 12 minutes. Its standby [loaded snapshots in a loop](background-work.md#a-standby-that-copied-in-a-loop), at 220 MB each.
That loop is fixed, but no run of 30 minutes has followed, so **the target of 100 ms is not shown**. A full collection still takes 0.5 s when it comes.
