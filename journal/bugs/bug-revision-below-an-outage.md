# A forecast that was revised below an outage misstated a reduction

- **Found by:** The mixed simulation, whose check then excused it.
- **Symptom:** A feeder in an outage lowered its forecast from 5 to 1 kW. Its ancestors' reductions rose by 4 kW for a minute, although no flow had changed. A revision before a scheduled outage could fail to lower one.
- **Cause:** An ancestor saw only the sum of its children's forecasts, and guessed from the two ranges which part of a revision it had measured.
- **Fix:** A market sums the revisions that it passes on during its own outage, and a forecast carries its values without them. Meters follow those values, and the guess is gone.
- **Test:** `ExpectedFlowTest.revisionChangesAReductionOnlyIfItsBaseLoadFlows`, whose four cases failed without the fix.
- **Cost:** After such a revision, the forecast has a third range until its next change. Format 5.
- **Limit:** The outage at the time of the revision decides. A reading within a minute of an outage's start or end may show either state, with or without a revision.
