# A curtailment extends the pause of other slots (open)

- **Found by:** An independent test of the fix of bug 36.
- **Symptom:** Repeated curtailments in one slot delayed a crossing in another by up to 22 s, instead of 3 s, in two of three runs.
- **Cause:** `RecentCurtailments` has one expiry for all slots of a feeder. One for each slot should fix it.
- **Test:** `RecentCurtailmentsTest`, an expected failure.
