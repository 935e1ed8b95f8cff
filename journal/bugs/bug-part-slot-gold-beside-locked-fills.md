# A parent's cut of silver took a feeder's gold

- **Found by:** The check of recorded histories: 1 of 1,740 curtailments of silver and gold in one run.
- **Symptom:** A supply point curtailed 1.38 kW of gold, while that feeder kept 759 W of silver and its siblings kept about 40 kW.
- **Cause:** The feeder's sells relied on its silver, which therefore could not be cut. Its summary still offered that silver, and its lowest floor included every part-slot fill.
  The parent ordered a cut of silver, and the feeder took it from the only fill that needed no headroom.
- **Fix:** A feeder keeps its part-slot power by level. Its lowest floor ends with the first level that lacks headroom, and the sold power that it reports omits the fills that cannot be cut.
  The lowest floor bounds both the parent's plan and the feeder's cut, so a grant that is denied after the plan costs no gold below zero either.
- **Test:** `CurtailmentExtentTest.partSlotGoldBesideLockedBronzeStaysWhileASiblingHasSilver`, whose four cases fail without the fix.
- **Cost:** Three more values for each row of a feeder, in format 5. Below zero, part-slot silver above such bronze stays while a sibling loses gold.

## The summary was outdated

A second run, with 19 faults, still had 1 such event in 2,318. A measurement of the substation cut 11 kW of silver and 3.7 kW of gold on one feeder, and no gold on the others.

- **Cause:** The record suggests that the feeder lost its export headroom after the summary from which the parent had planned. The test below does that.
- **Wrong guess:** That a signal with the planned level was too much for so short a race.
- **Fix:** A mandatory target says how many levels it keeps, by the child's summary. The child stops at those, also if it is a parent, and its next summary makes the parent plan again.
- **Test:** `CurtailmentExtentTest.cutThatWasPlannedForBronzeTakesNoGold`, of which three cases fail without the fix.
- **Cost:** Such a derating takes one more exchange. A feeder that is cut off in between leaves the change pending, as if the order had been lost.
