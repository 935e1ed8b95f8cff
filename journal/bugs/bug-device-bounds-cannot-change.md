# No call set a feeder's device bounds

- **Found by** a tester of [the bounds](bug-later-devices-overload-merged-line.md).
- **Showed:** an added feeder, and every feeder of a network that an earlier release imported, had no bound. An imported feeder refused further devices for ever, even after its lines were reinforced.
- **Cause:** only the operation that creates a market carried the bounds.
- **Fix:** a change of rating carries them, so it has that change's order, record and rights, and a higher bound needs the caller's version. A repeated load sets the bounds that the cluster lacks.
  - A bound below the enrolled ratings is refused with their sum. Accepting it would hide that a line can already be overloaded.
  - A load refuses a bound that differs from a present one, as it does a margin, because it could undo an operator's later change.
- **Not chosen:** a new operation, which would repeat all that a rating has. Options of `add-market`, since `rating` can follow it.
- **Tests:** `InterruptedLoadTest.repeatSetsAMissingDeviceBoundAndUndoesNoLaterOne` replaces the expected failure. It, `DeviceBoundTest.boundChangesOnlyToWhatTheDevicesFit` and `OperatorCommandsTest.setsAndRaisesTheDeviceBoundOfAnAddedFeeder` failed without the fix.
- **Cost:** two optional fields of `SetRating`. Only an import of the model can give an earlier network its bounds, so that step stays with the operator.
