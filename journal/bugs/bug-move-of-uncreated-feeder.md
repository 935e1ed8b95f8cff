# A failed move of an uncreated feeder stopped enrolment

- **Found by** an independent test of the operator's tools.
- **Showed:** `add-feeder` timed out after placing its feeder, and a move of the substation then failed. All enrolment got 503 from then on, with a healthy status.
- **Cause:** shards and backups take any recorded move as proof that its market exists.
- **Fix:** a market's first move starts only if its shard has it. The refusal says to repeat the addition.
- **Test:** `MoveChangesTest` and `LostCellTest.feederWhoseAdditionWasInterruptedCannotMove`. Both fail with the check disabled.
- **Follow-up:** the first version answered `INTERNAL` while the source had no leader, which stopped a fault check. It now answers `UNAVAILABLE` (`LostCellTest.firstMoveOfAMarketIsRetriedUntilItsCellReturns`).
