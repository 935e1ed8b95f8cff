# A curtailment extended the pause of other slots

- **Found by:** An independent test of the fix of bug 36.
- **Symptom:** Repeated curtailments in one slot delayed a crossing in another by up to 22 s, instead of 3 s, in two of three runs.
- **Cause:** `RecentCurtailments` had one expiry for all slots of a feeder.
- **Fix:** Each slot has its own.
- **Test:** `RecentCurtailmentsTest.slotExpiresWhileAnotherIsCurtailed`, which was an expected failure before the fix.
