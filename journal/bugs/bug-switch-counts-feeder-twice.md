# A measured switch curtailed its new path

- **Found by:** An independent tester, with exact meters on random trees. A switch by the runbook, with both parents measured in one call, cut a gold fill on the new path from 30 to 15 kW.
- **Cause:** The new path expects as much of the feeder as the old parent's meter lacks. That lack was taken from the *lowest* expected flow of the last minute, so each fill that had started in that minute concealed its power of the departure. The rest counted as unforecast load beside the feeder's reservation.
- **Fix:** The lack is taken from the present expected flow.
- **Rejected on paper:** The highest flow of the minute. Each cancel would then hide unforecast load on the new path for a minute, also with exact meters.
- **Tests:** `MeasuredSwitchTest.switchAfterANewFillOnTheOldPathCurtailsNothing` failed without the fix. The case on real nodes now keeps its 30 kW.
- **Cost:** An old meter that lags a new fill hides that much unforecast load on the new path, up to the feeder's flow, until a reading shows the fill. The readings of that case equal those of a real switch, so no rule can serve both.
