# A parent's cut of silver took a feeder's gold

- **Found by:** The check of recorded histories: 1 of 1,740 curtailments of silver and gold in one run.
- **Symptom:** A supply point curtailed 1.38 kW of gold, while that feeder kept 759 W of silver and its siblings kept about 40 kW.
- **Cause:** The feeder's sells relied on its silver, which therefore could not be cut. Its summary still offered that silver, and its lowest floor included every part-slot fill.
  The parent ordered a cut of silver, and the feeder took it from the only fill that needed no headroom.
- **Fix:** A feeder keeps its part-slot power by level. Its lowest floor ends with the first level that lacks headroom, and the sold power that it reports omits the fills that cannot be cut.
  The lowest floor bounds both the parent's plan and the feeder's cut, so a grant that is denied after the plan costs no gold below zero either.
- **Test:** `CurtailmentExtentTest.partSlotGoldBesideLockedBronzeStaysWhileASiblingHasSilver`, whose four cases fail without the fix.
- **Cost:** Three more values for each row of a feeder, in format 5. Below zero, part-slot silver above such bronze stays while a sibling loses gold.
- **Not built:** Sending the planned level in the signal. It would be exact, but each market between would have to cap its own plan by it.
