# A derating of 43 W stayed pending for ever

- **Found by:** The mixed simulation, seed 8,013,423.
- **Symptom:** A supply point kept ordering cuts below zero that no grant allowed, and never cut the gold that it could. One such order also curtailed a sell for nothing.
- **Cause:** A feeder remembers a denied grant only while its own target is mandatory. After a denial its parent's target became its floor, so that parent stopped curtailing, and the feeder offered the same cut again.
  Two subtrees with different levels then took turns. Their common ancestor's export capacity was 0, which no summary showed.
- **Fix:** A parent keeps its children's targets mandatory as long as its own is. Its lowest floor also stops at its opposite capacity. Either change alone ends that seed.
- **Test:** `CurtailmentExtentTest.deniedCutsBelowTwoMarketsDoNotAlternate`. One case fails without the first change, and two without both.
