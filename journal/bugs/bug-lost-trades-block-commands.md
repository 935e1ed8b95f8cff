# A report of lost trades blocked `cluster load`, `start` and `pause`

- **Found by:** An independent test of the fix of bug 15, before any release had the defect.
- **Symptom:** After a forced recovery that lost a trade and a departure, those commands timed out or refused, so no forecast file could be published.
- **Cause:** They wait until the status has no problem, and that report is permanent.
- **Fix:** They ignore it. `cluster status` still shows it, once the markets have reconciled.
- **Test:** `LostMoveTest.tradeThatWasLostWithADepartureIsReported` awaits health, and times out without the fix.
