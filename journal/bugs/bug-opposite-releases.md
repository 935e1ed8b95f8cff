# A cancelled buy and sell both stayed firm

- **Found by:** An independent check of clients' records.
- **Symptom:** Two vehicles offset each other at 7 kW on a feeder with 1 kW each way. Both cancelled, and each was billed for 0.69 kWh.
- **Cause:** A release stops at the minimum power unless the headroom allows all of it, so each waited for the other. `Crosser` ran only with
  under 1 kW of headroom, and only on pairs, so one fixed 7 kW release never met two of 3.5 kW.
- **Fix:** While a release is pending, headroom below a minimum power counts as none. After the pairs, groups of opposite releases cross,
  and the headroom takes their difference.
- **Test:** `OppositeReleasesTest`. All 11 cases fail without the fix.
- **Cost:** Rules version 3. Groups are chosen by rank, not by a search of all subsets.
