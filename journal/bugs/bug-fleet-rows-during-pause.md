# A `fleet` rerun repeated the rows that had become due in a pause

- **Found by** an independent test of the [previous fix](bug-fleet-omits-cancel.md), which extended it from cancels to all actions.
- **Showed:** after a pause, a stop and a start, a rerun sent 720 of 2,880 rows again. One device went from 10 kWh back to 40.
- **Cause:** a simulated clock runs during a pause, but a restart resumes from the newest log stamp. The queued rows were decided before their time,
  so a rerun took those decisions for an earlier file's.
- **Fix:** a paused node reports the length of its pause, and the fleet's time stays at its start. A rerun that sends one row of an order also sends the later ones.
- **Tests:** `FleetRerunTest.rowThatIsDueInAPauseBeforeARestartIsSentOnce` and `rowThatIsSentLateIsFollowedByTheLaterAmendmentsOfItsOrder`. Both failed without the fix.
- **Cost:** one field in `GetClockResponse`. Nodes of an earlier release lack it, so a row that is due in the pause of an upgrade can still be sent twice, followed by its order's later rows.
- **Regression:** at first a late amendment also repeated a decided cancel, which an independent test saw remove a later order with the same id. Only a sent placement
  does so now. The second test's case with a cancel failed before that.
- **Regression:** the same test left one node paused, and the fleet, which read only that node's clock, sent nothing. After a paused reading the client now asks the next node.
  `TradingClockTest` failed without that.
