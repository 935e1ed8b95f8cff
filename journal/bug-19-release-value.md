# A cancel was refunded in a tranche that the supply point never reached

- **Found by** an independent test of money and quotes.
- **Symptom.** A vehicle paid £1.40, cancelled at an unchanged quote, and was charged £0.43 more.
- **Cause.** Rounds had moved its load to other slices. The release was valued on the emptied slice, and no named quote bounded it.
- **Fix.** The part of a release that its slice would undervalue stays pending until rounds bring the depth. An amendment that names a quote
  is refused if its release would wait or be priced outside the quote.
- **Later finds.** `MoneyPropertiesTest` showed three more causes. The level never moved down across an edge for export demand. Demand and
  level could miss each other in every round. Each part of a release was capped by itself, which `ReleaseCredits` now prevents.
- **Test.** `SliceValueTest.releaseIsRefundedInTheTrancheOfTheSupplyPoint` and `releaseInPartsAcrossAnEdgeIsRefundedWhatWasPaid`, which
  failed without the fix, and `MoneyPropertiesTest.homeThatTradesAlonePaysAndIsRefundedTheMeritOrderCost`.
- **Cost.** A large cancel can take several rounds, and keeps its headroom meanwhile.
- **Open.** A feeder that is cut off releases on its own slice.
- **Regression, open.** An independent test of the fix found a cancel of 3.3 kWh pending for 18 to 39 s, also in the running slot, on a feeder
  with 1/750 of the ratings in a narrow tranche. Each round brings one share of the tranche, and each part restarts the timeout. The vehicle is
  billed meanwhile: 58 Wh against 9. A fixed timeout would refund the rest on the emptied slice again, so none was added.
  `SliceValueTest.cancelInANarrowTrancheIsReleasedWithinThreeSeconds` is an expected failure.
