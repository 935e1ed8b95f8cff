# Removing a device cancels its orders

## Problem

A removed device kept its future fills. A failed seller's flow still counted as relief, so the buyers that relied on it could overload the network.
A home that enrolled a replacement paid for both schedules.

## Options

| Option | Defect |
|---|---|
| Cancel as the device would | The part that others rely on stays firm as a pending release, but a removed device will not deliver it |
| Curtail its fills | A curtailment refunds exactly what was paid, so a removal would be a free option on the price |
| **Curtail the fills that rely on it, and release its own at a cancel's price** | The dependent homes lose firm energy, although no limit has fallen |

The curtailer already removes what is left of a fill below its minimum power, dependents first. It treats every fill of a removed device as such a remainder, so the removal
needs no new message, and waits for no other shard.

The price of a cancel now applies only if the owner removes the device: see [the later bug](bugs/bug-forced-release-moved-money.md).

An upgrade leaves the orders of devices that were removed earlier, because cancelling them would curtail other homes without an operator's action. A second removal cancels them.

## What a removed device keeps

It keeps 181 bytes by the engine's estimate, with an 11-character id and a home of its own. Its id, home, owner, ratings, two sequences and history position must stay for ever: they refuse a repeated command, and
statements, invoices and the audit find its events by them.

| Option | Verdict |
|---|---|
| Forget it after the history's retention | Rejected on paper. Its id could return with sequences from 1, so an old command could execute again, and two devices would share one chain of events |
| Pack it into an archive, and renumber or reuse the rows | Rejected on paper. The record and its index entry still take about 60 bytes. Eight structures hold rows, 14 lookups need a second path, and the pages of the device list and of the order scan rely on rows that never move |
| Take it out of its home | Built. It no longer counts towards the home's 1,024 devices, and the next enrolment unlinks it from the list that the home's commands read. Restoring it checks that limit |

If a tenth of 4 million devices leave in a year, the archive would save 4 MB a year on each of twelve shards. A feeder of 440 devices would reach its 131,072 rows in 3,000 years.
