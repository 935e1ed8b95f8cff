# A move waited for the end of a partition

- **Found by** a review of the supply rounds.
- **Symptom.** A move or a drain stayed open while a cut-off feeder had an offer that was wider than its part of a tranche.
- **Cause.** No division of the load is safe for every result of such an offer, so the freeze was deferred.
- **Fix.** The load is divided by share, and each feeder withholds the depth that a result could give it, as after an upgrade. That replaces the search for the nearest edge, the comparison of costs and the deferred freeze.
- **Wrong guess.** The design had rejected such a guard, because it worsens prices while a feeder is cut off. The open offer already does that.
- **Test.** `TradeValueTest.feederThatMovesTakesTheDepthForItsOpenOffer` and `feederThatMovesWithAWideOfferSellsNoTrancheTwice` fail without the withheld depth.
- **Cost.** After a move during a round, prices near an edge are guarded for three more connected rounds.
