# The report blamed the wrong assets, and the dashboard showed wrong figures

- **Found by** an independent test of the screens.
- **Symptom.** The report named no asset when a forecast gap, a minimum power or a short window left energy unserved, and named one for bids below
  every price. It understated the highest loading, counted no outage as time at the limit, and gave each unmanaged order its device's whole rating.
  Alerts hid a present overload behind a larger later one. The dashboard showed £0.00 for no price, and an import limit for an exporting root.
- **Cause.** The statistics compared only the mean flow with the limit, and did not know prices or gaps. The overview had no flag for an open current slot.
- **Fix.** Attribution counts the assumed load, the power booked for a slot, each order's minimum and its limit price. The report names nodes with gaps.
  An overload of the current slot comes first, and the overview has `currentSlotOpen`.
- **Tests.** Seven cases of `ReportTest`, `MarketOverviewTest.presentOverloadPrecedesALargerOneLater` and
  `DashboardTest.overviewShowsTheExportLimitOfAnExportingRoot` failed without the fix. The other case of `MarketOverviewTest` tests the new flag.
- **Recoverable energy** counted only the ancestors' headroom, and so overstated the gain where the children were nearly full too. Each shortfall now
  takes headroom at every other node on its path. `ReportTest.limitsRecoverableEnergyToTheHeadroomOfTheChild` failed without that.
- **Cost.** Not timed.
- **A further case,** from an independent test of the fix: a full feeder was blamed for energy that its orders could not have taken in their
  acceptable slots. The loss is now capped by that energy. `ReportTest.attributesNothingToAFullNodeIfTheOrderHadItsFullPower` fails without the cap.
