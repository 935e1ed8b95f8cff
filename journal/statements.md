# Statements beyond the event retention

## Problem

The gateway computed a statement from a device's events. They expire after 7 days, and an event can change slots up to 73
hours ahead, so only four days were guaranteed. Month-end billing got 410.

## Options

| Option | Verdict |
|---|---|
| Keep all events for 62 days | Not built. Even [compressed](history-compression.md) they take about 19 bytes, and a statement would follow a chain through thousands of blocks |
| The engine emits each device's delivered energy when a slot closes | Not built. It nets perfectly, but the engine keeps neither curtailed energy nor the money of closed orders, the slot's end is already its longest pause, and data of release 0.1.0 would have no statements |
| Net each order by slot when its events expire | Not built. Replicas expire at different moments, and a feeder can leave and return, so two sources may overlap. Sums cannot be deduplicated |
| When a segment expires, keep each event's ids, sequence, type and changes, in one block for each feeder | Chosen. The sequence removes duplicates, a block is a valid list of events for the same code, and nothing is added to the order path |

A statement file is a history file, so snapshots, new replicas and backups carry it with no new code. It is deleted by market
time, because a statement's period is market time.

## Moves

A move sends the blocks unchanged, and the destination chains them by feeder until its own compaction files them.

- Segments can expire in the middle of a move. The destination then starts a new chain, which orphans the events that it has
  already copied. The blocks therefore have their own cursor, which starts at 0 and covers those events again.
- A feeder that returns would bring the shard's own old blocks back, and each move would multiply them. A shard records where
  each market's last arrival starts, and neither reads nor sends anything earlier.
- **Wrong guess:** that a device's sequences arrive in ascending order, so that a high-water mark removes duplicates. A source
  can send stale events 3 to 5 of an earlier stay before the block with 1 to 7. The reader sorts by sequence.

`MoveDriverTest` compares the statement with the emitted events after a crash and an expiry at every fifth step of three moves.
On four processes with a retention of 8 s, the statements of 882 homes equalled the fleet's fills after expiry, three moves, a
drain, a restart and a restore, when 1 of 855 sampled events remained.

## An export of all homes

It is not built. It needs no chain: read a shard's statement files and retained segments once, in order, skip what precedes a
feeder's arrival, and keep a set of sequences for the devices of moved feeders. Decoding takes 0.5 to 0.7 µs for each expired
event and 0.8 to 1.0 µs for a compressed one. At `evening-peak`'s 8.3 events a day, a month of 4 million devices is therefore
about 11 minutes of one core, or one minute on each of 12 shards.

It has since been built as [invoices](invoices.md), with a set of sequences for every device.
