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
- **Cost.** A large cancel is pending for up to 3 s, and keeps its headroom meanwhile. [The first fix](bug-slow-depth-rounds.md) took up to 39 s.
- **Open: no fix is possible** on a feeder that is cut off, while an event's amount is final. It receives the same messages whether its siblings have
  sold back their part of the dear tranche or not. A refund at that tranche's price would then pay twice for the same energy. To wait would keep and
  bill a cancelled fill for as long as the partition lasts. So it releases on its own slice.
  `SliceValueTest.releaseOnACutOffFeederIsRefundedInTheTrancheOfTheSupplyPoint` is an expected failure.
