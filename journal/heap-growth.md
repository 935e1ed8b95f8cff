# The heap over 14 market days

## Problem

No run had combined device churn and faults for long enough to tell a leak from a cache. [Removed devices](bugs/bug-removed-devices-leak.md) and [retired feeders](bugs/bug-retired-markets-leak.md) were known to leak.

## Method

`tools/measure_heap_growth.py LAUNCHER DIRECTORY` runs three node processes with ten markets. Each market day it adds a feeder and a token, enrols 700 devices in new homes, orders on each, adds a limit, and calls ten
reading routes. It then pauses or kills a node, removes the devices, retires the feeder and revokes the token. All calls go to the first node, which is never killed.
The figures are that node's live heap after a full collection, from `GC.class_histogram`. Each build ran once on a busy machine, the first two at 1,200 times real time, and the last at 1,440 times for 16 days.

## Result

| Live heap in MB after day | 1 | 2 | 4 | 6 | 8 | 10 | 12 | 14 | KB a day from day 7 to 14 |
|---|---|---|---|---|---|---|---|---|---|
| Before | 26.79 | 27.45 | 28.77 | 30.12 | 31.35 | 32.42 | 33.53 | 34.97 | 605 |
| Archived devices | 26.62 | 27.11 | 27.94 | 28.87 | 29.68 | 30.41 | 31.12 | 32.00 | 391 |
| Also detached feeders | 26.53 | 27.09 | 27.76 | 28.76 | 28.98 | 29.46 | 30.28 | 30.84 | 305 |

The last run ended at 31.09 MB after day 16, and its audit passed. **The markets' tables are flat, and the whole heap is not yet.** The `int` arrays, which hold every row and slot, grew from 4.47 to 7.47 MB
between days 2 and 14 before, and now from 4.09 to 4.22 MB.

| Growth from day 7 to 14, in KB | Before | Now | What it is |
|---|---|---|---|
| `int[]` | 1,760 | -31 | Rows of devices, homes and orders, and the slots of retired feeders |
| `EnrolmentHistory`, its absences and lists | 394 | 0 | One for each removed device |
| `TreeMap$Entry` and `Long` | 430 | 99 | Before, mostly those histories. Now the archive's blocks and the settlement index |
| `long[]` | 296 | 140 | The shard's device index, and the subjects of recorded changes |
| `byte[]` | 327 | 813 | Archived records, the cache's ids, and recorded changes. It is the noisiest class: 624 KB from day 8 to 16 |
| `String` and `LinkedHashMap$Entry` | 442 | 449 | The gateway's cache of devices' feeders |
| `Integer` | 222 | 203 | The offsets of the Raft log's entries |

The last column is from reading the code beside the histograms. No heap dump attributed the bytes.

## What still grows

| What | Rate | Bound |
|---|---|---|
| The gateway's cache of devices' feeders | About 140 bytes for each device that it has looked up | 100,000 devices, which this load reaches after 143 days |
| The offsets of log entries | 20 bytes an entry | A snapshot after 50,000 entries lets the log drop them. The run had about 9,000 for each shard |
| Records of changes, and closed slots of ledgers | With each change and slot | Each market's byte budgets, and 35 days |
| **A removed device's record**, its index entry, and its home's accounts | Under 63 bytes by the engine's estimate, without accounts | None. Its id and sequences must refuse a repeated command for ever |
| **A retired feeder's two slots**, its record of changes, and its routing entry | About 9 KB by that estimate, and its changes | None. Its devices and its id stay |
| **A retired substation** | About 54 KB | None. It is an open bug |
| **The settlement index** | About 200 bytes for each slot and shard that an export has read past | A restart. Settlement is kept indefinitely, and at most 3.5 MB a year on each shard follow from that |

## Wrong guesses

The removed device was thought to cost 180 bytes. The histogram suggests about 400, since the estimate omitted the enrolment history. The boxed integers looked like a leak for each device, at 2.8 a device, but follow the log's entries.

## Cost

`CellBenchmark 100000 3 9110 peak:3333:30 peak:3333:60` ran twice, side by side with the build before both fixes. A command took 17.5 and 18.4 µs of CPU time, against 17.8 and 18.1, with equal events.
The new build also had the other engine changes of that day.
