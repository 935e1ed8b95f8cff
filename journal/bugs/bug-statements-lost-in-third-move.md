# A third move lost part of a feeder's statements

- **Found by** an independent test of the operator's tools.
- **Symptom.** A feeder moved away from a shard and back. Part of its first stay expired, and it moved again. A statement fell from 628 lines
  to 448, with status 200.
- **Cause.** `DeliveryReader` skipped the statement blocks of the first stay as duplicates, but sent its retained events. Those started each chain
  at the destination, which then dropped the copies of the earlier events.
- **Fix.** Events from before the last arrival are skipped too. Lines that an earlier move lost are not recovered.
- **Test.** `MoveDriverTest.aMoveKeepsTheStatementsOfAMarketWhoseEarlierStayHasPartlyExpired` failed without the fix.
