# `audit` crashed on a market whose creation a recovery had lost

- **Found by** a new test of [lost events](bug-lost-departure-events.md).
- **Showed:** a feeder was added and then moved while the survivor was down. After the recovery, `audit` ended with an `IllegalStateException` instead of a report.
- **Cause:** the audit of flows knew a market only from the operation that created it.
- **Fix:** an arrival's path adds the market too. Its own limits stay unchecked, since no log has them.
- **Test:** `LostMoveEventsTest.tradeOfAMarketWhoseCreationWasLostIsStreamedAuditedAndReplayed`, in an earlier form, failed without the fix.
