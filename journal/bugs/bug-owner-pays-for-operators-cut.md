# An owner's removal pays for a cut that the operator has caused

**Status:** open.

**Found by** a tester who read the fixes of the offset margins, on a cluster of three nodes without a fault.

**Symptom.** A buy of 8.1 kW relies on sales of 0.1 and 8 kW. The operator removes the large seller, or declares an outage of its feeder, within 0.5 s of the
owner's removal of the small one. The small seller's share of the margin is £0.0125, but it paid £1.0125 in 5 of 18 trees, and £0.025 in one more.
With 6 s between the calls, no tree overcharged it. Before margins crossed feeders, 2 of the 18 trees did, both with the small seller on the buyer's feeder.

**Cause.** A margin names its row, but neither its power nor the release that has caused the cut. `ForcedReleases` gives each `lost_offset` margin of a row to the
liable fills that are pending at that time.

**Fix.** None was tried. A margin could carry its energy, so that a liable fill pays for at most its own. A fill that goes whole because of its minimum power needs an exception.

**Test.** `ForcedReleaseTest.ownerPaysNothingForTheCutOfAnOperatorsConcurrentRemoval` is an expected failure.
