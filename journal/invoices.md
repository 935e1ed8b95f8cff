# Invoices from one pass over the history

## Problem

Billing an aggregator meant one statement call for each home: about 28 minutes for 200,000 devices, by extrapolation. Nothing took a meter reading.

## Where lines are netted

A month of 200,000 devices has about 40 million schedule changes. The history is in the order of emission, and an event changes slots up to 73 hours ahead.
Only the last option was built.

| Option | Verdict |
|---|---|
| Net on the leader | It needs a window of three days of lines for each export, on the heap that the markets need, and a change of leader loses it |
| Read a batch of feeders at a time | Statement files allow it, but the last seven days are not grouped by feeder, so they would be read once for each batch |
| Net in the gateway | The same window, on the same heaps |
| Stateless pages of events; the command groups them by slot in temporary files | Chosen. A request holds the whole position, so any leader continues. HTTP streams the changes without netting them |

A slot's file is netted in arrays by account, so nothing but the accounts is ever sorted, and readings may come in any order.

## Each event once

Three things repeat an event: a move during which segments expire, a statement file that spans a feeder's return, and a segment that one leader has
compacted and the next has not. Sums cannot be deduplicated, so pages hold events, and the client keeps one bit for each device and sequence.
With that bit, a page that finds its segment in another form simply starts the segment again.

- **Rejected: each shard bills the events that it emitted.** It needs no arrivals, but a statement file does not say which events were copies.
- **Rejected: the union of all shards' events.** After a forced recovery, an abandoned copy can hold another event under the same sequence. So a shard answers only for
  the feeders that it had when the pass began, from their arrival on. The period is final by then, so a later move changes nothing.

Retention is checked again after each page, because a file can expire during the pass. The command also compares each slot with the ledgers, which are an
independent record. An aggregator cannot: the totals would show its competitors' trade.

## Owners

An event names its device's aggregator, and statement files keep that field, so money needs no lookup. For a device without one, the longest prefix was
considered and rejected: both tokens can trade, so either choice may bill the wrong party, and two tokens with equal prefixes are normal during a rotation. The invoice
takes all their names, with a warning. Tokens have no history, so a revoked token's devices become `(unassigned)`.

## The final price

No record had it.

| Option | Verdict |
|---|---|
| The average price of the slot's trades | It does not exist for a slot without trades, where an unscheduled device still has an imbalance |
| Recompute the merit order from stored supply and base load | A second implementation of forecasts, issue times and tranches |
| Each feeder's last quote | 9,000 records in the longest pause of a shard. Its rent is a premium between two orders, and means nothing in a slot's last second |
| The supply point's last energy price, as a history record | Chosen: one record for each tree and slot, which compaction keeps |

The market emits it when it closes the slot. Reading quotes in the shard before the clock advances would have needed no change to the core, but misses
a slot that ends while the supply point is between two shards. A device takes the price of the supply point that its feeder has now.

## Times

They are in [operation-times.md](operation-times.md#invoices). In both runs the total equalled the sum of the fleet's `fills.csv` exactly. The small month ran at clock speed 24,000, and has fewer
changes a day than the large run for its size.

**The target of 60 s for a month of 200,000 devices is probably missed:** 31 times the warm 3.4 s is 105 s. That counts the one-time numbering and sorting of accounts 31 times,
but it read raw segments, where a month reads statement files and compressed ones. The command is the limit, at 3.7 s of CPU for each day.

**Wrong guess:** a profile put about half of its samples in the lookups of devices, sequences and accounts. A `BitSet` in each device's entry, with an array from device to account, took 3.4 to 4.7 s
against 3.3 to 4.0 s in alternating warm runs, and was dropped. The lookup of the device id remained. Untried: one thread for each shard's pages, and a device index that the leader assigns.

## A month, measured

The extrapolation above overstates the command's time. A mock served one recorded period of 20 hours (200,000 devices, 556,000 events, 0.8 million changes) 50 times, with shifted times and
sequences: 40 million changes, and 2.2 GB of lines. It omits the network, the leaders and all but ten comparisons with settlement. The runs alternated on two cores of a busy machine.

| Build | Reading and writing | CPU, with the recording |
|---|---|---|
| Before | 63 and 67 s | 83 and 85 s |
| One lookup for each event, and the parallel collector | 46, 59 and 71 s | 59, 74 and 80 s |

The lines were equal byte for byte. **The target of 60 s is met in two runs of three, and the gain is smaller than the spread.** The slowest run's cause was not found.

| Change, alone; one run each | Before | After |
|---|---|---|
| A device's entry holds its last word of sequences and its account, and 64 lookups share a loop: reading 10 periods | 9.6 s | 7.5 s |
| The parallel collector with huge pages: 10 periods, and 15 | 11.4 and 14.9 s | 9.6 and 8.4 s |
| A young generation of 96 MB: 15 periods. Dropped | 8.4 s | 10.0 s |

What stands in the way: one thread decodes all pages, and a profile puts 20% of all samples in decoding whole events, of which an invoice needs a few fields, 10% in the device's lookup and 16% in netting and writing.
The leaders decode every event too, at about 0.95 s of CPU for each period on raw segments. Statement files are not measured. Next: pages of only the needed columns, and one decoder for each shard.
