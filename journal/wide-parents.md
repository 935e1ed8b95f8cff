# Wide parents and short slots

## Problem

A supply point with 9,000 feeders fell to 1,650 commands/s. In `ParentBenchmark`, the parent and its feeders took 200 ms of each
250 ms tick and sent 4.9 MB. Placement weighed the parent as 4.5 shards, and gave three shards 1, 7,500 and 1,500 markets.
Five-minute slots over 72 hours took 0.84 MB per market before any order.

## Changes

| Change | Effect |
|---|---|
| A parent clears in batches, one more tick apart per 2,500 children, of 65,536 child rows. Curtailments are exempt. A wide root cuts no bands | Most of the gain under load; not measured apart from the heartbeats |
| Idle heartbeats lengthen with the number of children, and a feeder sleeps between them | The idle rows below |
| `PackedTable` stores a summary row's runs, and shares equal rows | Alone: 564 to 257 MB, but the parent's time rose from 25 to 57 ms |
| Placement caps a parent's clearing at half a shard | Each of three shards gets 1,800 to 3,700 markets |

## Measurements

Thread CPU time per tick, in three alternating runs on a heavily loaded 32-core machine. [parent-clearing.md](parent-clearing.md) has
the command. The two commits also differ in their market rules.

| `-DfeederCount=9000 -DcommandsPerTick=2500 -DsuppliedHours=16` | 1a2d0ab | b732d32 |
|---|---|---|
| Steady, parent, ms | 97, 98, 85 | 16, 13, 20 |
| Steady, feeders, ms | 114, 94, 107 | 33, 30, 39 |
| Steady, messages, kB | 4,900 | 876 |
| Idle, both, ms | 24, 27, 19 | 14, 12, 13 |
| Idle, messages, kB | 450 | 102 |
| Longest tick of the parent while all slots open, ms | 978, 1,050, 757 | 669, 558, 523 |
| Heap, MB | 954 | 1,044 |

| `-DslotMinutes=5 -DhorizonHours=72`, 600 feeders | 1a2d0ab | b732d32 |
|---|---|---|
| Heap without and with orders, MB | 504, 531 | 257, 301 |
| Steady, parent, ms | 30, 28, 30 | 44, 44, 49 |
| Longest tick of the parent in a herd, ms | 57, 68, 61 | 242, 338, 228 |
| Steady, feeders, ms | 52, 50, 56 | 42, 45, 48 |

## What failed, and what remains

**Wrong guess:** that packed rows would read as fast as dense ones, because they span fewer cache lines. With 9,000 children the
parent went from 93 to 273 ms, probably from the dependent load of each row's offset. Only five-minute slots, where memory ends the
process, use them.

An idle child is cheaper, but not free: the parent still visits each link in each tick. One heartbeat per pair of shards would remove
that, and keep the 1.5 s detection, but the engine does not know shards. An empty five-minute market still takes 0.43 MB in dense tables.
Neither case was repeated on a live cluster.
