# Two peers that a forced recovery had replaced restored their old log

- **Found by** an independent test of the fix for [a former survivor](bug-former-survivor-elects-itself.md).
- **Showed:** the survivor was catching up from an empty disk when it and both new members stopped. The two replaced peers then started with their old disks.
  One led, and the new members were overwritten. 120 acknowledged commands were lost, in 2 of 2 runs.
- **Cause:** the survivor's partial log named the old membership, so the reports of the old peers sufficed. They adopted the term of the recovery from its vote.
- **Fix:** reports do not suffice while a member's term is in a later epoch than every reported entry.
- **Cost:** if every copy of a recovered log is lost, the cell waits for another forced recovery.
- **Test:** `FormerSurvivorTest.doesNotRestoreTheLogOfPeersThatTheRecoveryReplaced`, which failed without the fix.
