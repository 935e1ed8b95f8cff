# Compressing the history and the log

## Problem

A node stored about 100 bytes for each command for 7 to 14 days, so 32 GB lasted nine hours of peak. The target was 25.

## Data

All data was written by running clusters. Times are thread CPU on a shared machine with a load average of 40 to 150, and varied
by a third between repeats.

| Name | Source |
|---|---|
| bench | Release 0.1.0, `bench --devices 1000000 --rate 20000 --seed 71`. 1.06 events for each command. The columns were designed on it |
| fleet | Release 0.1.0, `fleet` on `evening-peak --scale 0.05 --seed 72`. 1.6 events for each command. Not tuned on |
| split | This release, `bench --devices 300000 --rate 10000 --seed 73`, where one substation's 600 feeders span three shards. Not tuned on |

## Events

| Option | Bytes for each event, bench | fleet | ns for each event |
|---|---|---|---|
| Raw | 78.4 | 78.0 | |
| Zstandard -3 on 128 KiB blocks | 53.3 | 43.4 | 200 to 280 |
| Level 1 | 45.9 | 36.5 | 230 to 380 |
| Level 3 | 43.1 | 35.7 | 370 to 470 |
| Level 9 | 39.7 | 32.8 | 2,200 to 3,100 |
| Columns, then level 1, on 64 KiB | 20.8 | 16.8 | 820 to 1,200 |
| **The same on 128 KiB** | 19.6 | 15.8 | 720 to 1,140 |
| The same on 256 KiB | 18.8 | 15.2 | 670 to 850 |
| 128 KiB, predicting a price from the last one for the same slots | 19.3 | | Equal. Removed: 0.3 bytes did not pay for the code |
| 128 KiB, with a 256-entry match table | 19.9 | | 50 less. Removed |

Columns drop the record's checksum and length, which can be recomputed, and give each field its own Huffman table. What remains
is mostly noise: the link to the previous event 3.3 bytes, the device 3.3, the changes 4.8 and the command's terms 4.
Zstandard takes a quarter of the time, and parsing about a third. With file I/O and checksums, a whole segment costs 1.0 to 1.2 µs
for each event.

A larger block makes each step along a device's chain dearer. One step takes 1.0 to 1.6 ms at 128 KiB. **That is the price:** a
device with 70 retained events costs about 90 ms to bill, and up to twice that to list from its oldest event.

**Wrong guess:** that only queries pay it. In a fault check, leaders answered about 4,000 commands every 22 s after an outage, which fits
retried batches whose repeats each decoded a block. The last closed segment now stays raw, and chains share a 32 MiB cache of blocks.
Decoding only as far as the record had taken 0.8 to 1.1 ms, but leaves nothing to cache. For 4,096 records scattered over
16 MB, the cache cut a read from 630 to 860 µs to 70 to 130 µs. A stream also answers every 20 ms while it reads repeats, or its client would
take the silence for a failure and resend them.

Expiry, a week later, costs 2.1 to 2.8 µs for each event, and leaves 7.5 bytes (fleet: 5.7) of [statements](statements.md).

## Log

**Wrong guess:** that the archived log takes 10 bytes for each command. It took 17, and far more where markets talk across shards.

| Option | Bytes for each command, bench | ns | split: the parent's shard, the others | split with 100 clients |
|---|---|---|---|---|
| Level 1 | 17.3 | 160 to 220 | 161, 46, 36 | 172, 48, 38 |
| Level 1 with long-distance matching | 17.3 | 250 to 320 | 123, 45, 36 | |
| Level 1, 8 MiB window, larger table | 15.1 | 370 to 560 | 67, 36, 30 | |
| Level 3 | 14.6 | 440 to 730 | 67, 34, 29 | |
| **Command columns, and each link's messages side by side** | 9.9 | 370 to 530 | 57, 29, 23 | 63, 31, 26 |

The chosen format costs 0.9 to 1.9 µs for each command on split. These figures omit the records' headers.

Messages are a cost of time and placement, not of commands: the parent's shard logged 490 raw bytes for each of 270,000 messages in
three minutes. Summaries that carry only what changed would cure that; the archive cannot.

## Result

A command on bench takes 9.9 + 1.06 × 18.9 = 30 bytes, which misses 25. Its terms are stored twice, in the log and in its decision.
Storing them once would make a repeated command's answer depend on the log's archive, which each replica cuts elsewhere.

Keeping four snapshots for each retention period, not one, ends the retention after 8.75 days at most, not 14. Daily two-hour peaks
of 10,000 commands/s then need 72 million × (8.75 × 30 + 5.25 × 8) = 22 GB after a fortnight, or 22 bytes for each command, plus up
to six copies of the state. That is computed, not run.

## When to compress

Inside the snapshot, a pause, a backup and a catching-up peer would all wait for it. A thread of its own could delete a file that
a snapshot was about to link. So a low-priority thread prepares files, and the next snapshot renames them. It waits while the process
uses over 70% of its cores, for up to four segments for each shard, so a short benchmark at saturation does not pay for it.

## Making it cheaper

Each executing replica compresses the same bytes. A raw segment of 735,866 events from `bench --devices 1000000` was compressed eight times in each of two old and two new
processes, side by side on a busy machine. In a profile of a shorter segment, parsing took 24%, the transfer to columns 38% and Zstandard 24%.

| Option | Thread CPU for each event | Result |
|---|---|---|
| As it is | 2.04 to 2.17 µs, and 294 bytes allocated | |
| Ids as views of the record instead of copies, and varints converted as one word without a branch | 2.05 to 2.11 µs, and 187 bytes | The same file, and no gain. Removed |
| `DecisionIndex` as a hash map of sorted arrays instead of a `TreeSet`, on a synthetic full index | 94 to 124 ns, from 145 to 157 | 0.5 ms/s at 10,000 commands/s, for 55 more lines. Removed |

**Wrong guess:** that allocation and mispredicted varint lengths were the cost. The profile stayed flat, over some 35 values for each event.

Compressing once for a cell and copying the file was not built. A block restores its records' checksums by computing them, so a fault during compression gives a file that passes
every check. Today that damages one replica. A copied file would replace all three raw segments, so a second replica must first decode it and compare. That leaves one compression and one
decoding of today's three compressions, or of two while the standby copies snapshots. The gain is 4 to 7 ms/s on a node at 10,000 commands/s, if decoding costs as much as compressing, and nothing under overload.

A second attempt used a segment of 809,825 events from `bench --devices 1000000 --seed 9101`, with a node's compiler options. Two old and two new processes ran side by side on a busy
machine, and the figures are their last four repeats. The files are identical.

| Option | Thread CPU for each event, µs | Archive, µs for each command |
|---|---|---|
| As it was | 1.03 to 1.20 | 0.63 to 0.69 |
| The same with the JVM's default inlining, one process | 0.69 to 0.99 | 0.38 to 0.41 |
| **Varint paths short enough to inline, parsing by tag, an open map of feeders, and the JDK's CRC-32C**, measured only together | 0.82 to 1.01 | 0.45 to 0.62 |

**What stands in the way:** the profile is still flat. Zstandard takes 30%, parsing 24% and the transfer to columns 32%, so this format cannot fall below about 0.3 µs even with free columns.
The only option that is several times cheaper is plain Zstandard, which stores 46 bytes for 20. On a saturated cell the archive took 0.7% of a core, and compression under 0.1%, because it waits.
