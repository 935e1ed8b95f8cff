# Commands per core at a p99 of 100 ms

## Problem

Three pinned one-core nodes with a million devices and 100 clients held 20,000 commands/s per core with a p99 of 70 to 465 ms, at 43.7 µs of server CPU for each command. The target is 30,000.

## The advance share's releases

[The fixes of 0.4.0](cost-of-0.4.0.md) lowered the firm share from 50.9 to 47.3%, and raised the schedule changes from 1.17 to 1.62 for each command. The suspicion was that
[the fix](bugs/bug-revision-bypassed-rationing.md) releases more than its rule needs. **It does not.** `CellBenchmark 100000 1 7 warm:6000:15 high:6000:40`, whose counts are exact:

| An amendment releases what exceeds its advance share | Firm share after the placements, % | After 15 s of amendments | After 55 s | Changes for each command |
|---|---|---|---|---|
| No | 48.07 | 49.73 | 51.30 | 1.27 |
| **Yes** | 48.07 | 48.05 | 47.88 | 1.74 |

The benchmark's amendments move an order's energy at random between 60 and 140% of its nominal value, so the mean order stays the same, and so should its firm share. Without the release, each order kept the share of
the largest energy that it had ever named. The 50.9% were therefore the bug itself. A rise books more and a fall now releases it, which accounts for the further changes.

Of 200,000 commands, 36,820 released for the advance share. None of them ended below its limit, and none booked again in the same command. Nobody need be waiting for that headroom: it is kept for the orders that arrive later.

One difference remains. A placement rounds its share up to a whole slot at the minimum power, while a release shortens the last fill. Such a release has 2.03 changes, against 1.75 without a minimum power.
Rounding up there too would save about 2% of all changes, but small amendments in a row would then never release that fill. It was not built.
