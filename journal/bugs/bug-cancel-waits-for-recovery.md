# A recovering feeder refused cancels

- **Found by** a tester of [the fix that defers commands](bug-decision-counts-revived-fills.md).
- **Showed:** while a recovered ancestor waited for a lost market, each cancel of an order with fills got 503, "the device's feeder is moving". That wait has no bound, and each fill that passes its gate is charged.
- **Cause:** every command for such an order was deferred.
- **Fix:** a cancel is decided. Its decision only releases fills, so no device follows a revived one because of it. The message of a deferred amendment names the recovery.
- **Test:** `RecoveryConfirmationTest.scheduleIsUnavailableUntilTheIntactParentHasReservedIt` failed without the fix.
- **Cost:** the totals in a cancel's decision can count revived fills that it cannot release. A curtailment event follows if the parent does not reserve them.
