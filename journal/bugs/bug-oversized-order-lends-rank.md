# An order that cannot start lends its rank to its feeder's other orders (open)

- **Found by** an independent test of the reservations for minimum powers. It predates them.
- **Symptom.** A gold order's minimum power exceeds its substation's limit. Bronze on its feeder gets that whole limit, and silver on another feeder gets nothing.
- **Cause, from reading.** The feeder reports the request at the rank of gold, for relief. The parent divides its headroom by those ranks, and ignores `Summary.OVERSIZED`.
- **Tests.** `MinimumPowerAllowanceTest.goldThatCannotStartGivesBronzeNoHeadroomAtItsRank` and `MinimumPowerRankTest.oversizedGoldDoesNotRaiseTheRankOfBronzeOnItsFeeder`
  are expected failures. The latter also covers a future slot, and its control without the gold order passes.

## A fix that was dropped

A new summary column held the least step of all gold requests. A parent ranked none of a child's gold if that step exceeded a threshold.
With the first threshold below, `MinimumPowerRankTest`'s two cases passed. But every threshold lost energy in some of 2,200 simulated trees:

| Threshold | Trees that lost over 300 Wh: gold | Gold and silver | All levels | Trees whose gold and silver gained over 300 Wh |
|---|---|---|---|---|
| The unsold headroom | 1 | 11 | 6 | 15 |
| At least the maximum flow | 1 | 10 | 4 | 10 |
| At least the parent's own limit | 1 | 10 | 3 | 9 |

Each moved up to 1.8 kWh from silver to bronze. These losses were not traced. The fix also missed oversized silver, and oversized gold beside a smaller gold order.

A lower rank at the feeder was not tried. From reading, it comes too late: the feeder learns of a higher limit in the signal that carries its share.
