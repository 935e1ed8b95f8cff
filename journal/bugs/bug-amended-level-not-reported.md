# An amendment of only the level or the minimum power rebuilt no curve

- **Found by** an independent test of the reservations for minimum powers.
- **Symptom.** A gold order that had reserved its slots was amended to bronze. A silver order on its feeder stayed queued beside 5.6 kW that was open to it.
- **Cause.** `Trader.recordQueueChange` compared neither the level nor the minimum power. The parent kept the old request, and the feeder its reservation, until the next review.
- **Fix.** It compares both.
- **Test.** Both cases of `MinimumPowerAllowanceTest.amendmentOfGoldEndsItsReservation` fail without the fix.
- **Cost.** Such an amendment rebuilds the curves of its window, as other amendments do.
