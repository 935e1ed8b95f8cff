# Ordering shards in the audit

## Problem

A parent's limit covers feeders on several shards, and the shards' logs have no common order. Headroom that one shard
releases, another sells a few milliseconds later.

## Options

| Option | Verdict |
|---|---|
| Check only the final schedule | Needs no order, but misses an overload that a later cancel undoes |
| Merge by market time | Reports a false overload when the seller's clock lags, as in `FlowMergerTest` |
| Log each message batch with its source entry, and merge causally | Chosen, together with the first. It costs a few bytes per batch |

The source entries also give a check of durability: a logged message whose source is in no log means that a shard sent
something that it later lost.

After each entry the audit checks only each slot's last instant. Checking every second would need a range tree for each
node and slot. The final schedule is checked at every instant.

## What failed

The audit first made a new feeder's base load binding at once if its tree had no trades yet. Fault simulation found a
false overload in 1 seed of 2,000: siblings hold allowances before anyone trades. A feeder that joins an open parent now
stays pending until it reports otherwise.

## First run on real processes

`evening-peak` with 100,000 devices, six nodes, speed 600, one SIGKILL, one SIGKILL with an emptied disk and one 4 s
SIGSTOP: 496,113 commands were decided, the audit was clean, and `replay` equalled the fleet's two files byte for byte.
The external checker reported 404 violations at its default grace of 5 s of market time, which is 8 ms of real time at
that speed. The only kind it listed was a fill after a cancel. With a grace of one market hour, above the run's longest
command lag of 53 minutes, it reported none.

## Speed

An audit of 4.4 million commands had taken 84 s and their replay 103 s, but on a machine with other work. With 8 cores of its own
the same code took 16 to 20 s and 14 to 19 s for 4.5 million. The parallel collector, huge pages and parallel formatting gave 15 to
17 s for both, which is inside those ranges.

In a profile of the audit, 91% of the time is in applying entries, of which 16 points are the checks of events and money. The
merge of flows takes 6%, on its own thread. Moving the checks to a second thread per shard could gain at most a sixth, and would
have to copy each event, so it was not built. Both commands otherwise run at the speed of the markets, one thread per shard.
