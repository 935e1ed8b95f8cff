# The cost of a command

## Problem

With a million devices, a command took 10 µs in the markets on a busy machine, and 6 µs on an idle one. The target leaves about 3.
The profile was flat, with a fifth of it in `Table.get`.

## The limits

Random reads of a 512 MB array on the busy machine:

| Access | ns per cache line |
|---|---|
| Each read depends on the last | 600, or 300 with huge pages |
| Independent reads | 22 |

A command read about 110 lines: 67 for its feeder's objects and 43 of data. With the same commands confined to 500 devices at a time, so that
nearly all reads hit the cache, it took 2.6 µs. That is the floor for this matching logic.

## Each change

`EngineBenchmark` at 150,000 commands/s, single runs on the busy machine, where equal runs differ by up to 20%:

| Change | Before, µs | After, µs |
|---|---|---|
| Prefetch 32 commands' state in passes | 10.4 | 6.3 |
| One table for a slot's boundary, position and price; short ids inside their rows; dense offers; a flat list of each feeder's objects | 7.5 | 5.7 |
| A cached trading limit, and fewer divisions | 4.4 | 3.9 |
| Sort each 25 ms entry by feeder (not kept) | 4.0 | 4.0 |
| The same with 50 ms entries (not kept) | 4.0 | 3.6 |

The first two together, on an idle machine and alternating `f6009f8` with `1499d1e`: 6.3, 5.3 and 5.9 µs became 3.3, 4.4 and 4.0 µs. With the
[cheaper ticks](queue-scans.md) and the [order path](order-path.md) of that commit, three pinned nodes offered 120,000 commands/s decided 114,000 to
120,000, against 64,000 to 72,000. The third change is within the noise.

## Paired runs

Two JVMs pinned to one core share its noise, so their ratio repeats to 1 or 2% on a busy machine. With 600,000 devices at 100,000 commands/s:

| Change | CPU per command, relative |
|---|---|
| Prefetch long ids, three lines of a schedule, and all released slots together (kept) | 0.98 |
| Split a slot into segments only when the order takes it (kept) | 0.93 |
| A prefetch window of 12 | 1.01 |
| Constant row widths in the order and slot tables | 1.00 |
| Loops in place of `System.arraycopy` for schedules | 1.00 |
| No prefetch of a feeder's objects | 1.10 |
| Refreshing each traded slot twice, as a probe of its cost | 1.03 |
| The JVM's default inlining limits, not a node's | 0.98 |
| JDK 25, with or without compact headers | 1.04 |

On an idle machine, alternating `7492a19` with `609295e`, 3.4, 3.1 and 2.8 µs became 3.4, 2.2 and 2.6 µs: less clear than the paired runs.

Removing instructions gains nothing. What remains appears to be cache misses and mispredicted branches, spread over dozens of methods.

## A node's own conditions

A node applies one shard's entry at a time, and the benchmark's busy devices soon hold nine orders each. These paired runs therefore use 333,333 devices at
64,000 commands/s, 25 ms entries, and a cache that is emptied between entries. Out of the cache, a line costs 35 ns and each adjacent one 17 ns, even when the reads are independent.

| Change | CPU per command, relative | Ticks |
|---|---|---|
| Keep a home's orders and schedules adjacent, and prefetch a schedule's real length (kept) | 0.97 | 0.98 |
| The real length alone | 1.02 | 1.00 |
| Also sort each entry by feeder, not counting the sort | 0.87 | 1.03 |
| A prefetch window of 96 | 1.06 | 1.01 |
| Skip the outlook and the release retry on idle visits | 0.99 | 0.99 |
| Prefetch the ended ids, and a parent's rows of its children | 1.03 | 0.99 |

Sorting is the only sizeable gain, and was not kept. A server's decisions must be in batch order, so the client would have to sort, and undo that in the
results. With the 800 commands of a batch on a slow machine, sorting gives only 0.95, or 0.94 if a repeated feeder is prefetched once.

## Wrong guesses

- That one pass could walk a feeder's whole object tree, because its loads are independent between commands. It ran at about 90 ns a
  line. Probably the instructions that wait for a miss fill the processor's scheduler, so only two commands overlap. A flat array of the objects needs
  three instructions per miss, and cut the prefetch by a quarter.
- That grouping commands by feeder would help. An entry has about as many commands as the shard has feeders.

## Not tried

- One array for all of a shard's feeders, with no object per feeder. It would remove about 35 lines, but a snapshot or a move would no longer copy whole arrays.
- Followers that apply the leader's results instead of deciding again. Replicas would no longer check each other.
