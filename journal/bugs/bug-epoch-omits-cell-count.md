# A recovery with `--epoch` did not wait for a cell that its survivor had never known

- **Found by** a review of [the count of cells](bug-survivor-predates-cell.md).
- **Showed:** without `--cells`, the count was that of the survivor's bundle. If that was as old as its disk, a market that had moved to a later cell stayed on two shards.
  A second cell that was recovered in another epoch did not wait either.
- **Cause:** the count travelled apart from the epoch, as advice on the error output. `countMissingCells` applied it only to the control shard's own epoch.
- **Fix:** `issue-epoch` prints both as one value, such as `3:2`, which `--epoch` takes. One cell has no suffix. Every recovered shard waits while the control state lacks a cell.
- **Not chosen:** requiring `--cells`, which adds a step to every recovery of one cell, and invites a guess.
- **Tests:** `RecoveryCommandsTest.issuedEpochNamesTheCellsThatTheSurvivorsFilesLack` and `LostCellTest.cellThatIsRecoveredInAnotherEpochAlsoWaitsForAForgottenCell` failed without the fix.
- **Cost:** a script that reads the output of `issue-epoch` as a number must pass it on as text.
