# Bronze took gold's headroom under a limit inside a slot

An independent check of recorded histories set a limit of 10 kW from the second minute of a slot. Ten hours ahead, bronze booked all of it. Without a holdback, freed headroom went to bronze, or stayed idle, while gold waited.

**Cause.** The holdback applied only to the row, which has the slot's highest capacity. The limit's period was bounded by its capacity less the position, and the position counts other orders' fills in the unlimited minute too.

**Fix.** `PartSlotLimits.computeHeadroom` applies the holdback to the period's capacity, and deducts the other orders' power outside the period, as a curtailment does. A lower fill in such a row wakes the queue.

**Tests.** The three cases of a limit in `RationingBypassTest`.

**Cost.** While such a limit binds and its slot has part-slot fills, a feeder scans its orders at most once in each second of market time for that row. Transactions update the result.
