# Two survivors of forced recoveries kept different logs

- **Found by** a tester of operator procedures.
- **Showed:** node-3 was recovered, traded alone and died. Node-1 was then recovered. When node-3 returned, it led beside node-1 and kept its own entries. Only `audit` noticed.
- **Cause:** each recovery took the epoch after its own log's, so both logs had the same terms. The control versions and the orders of changes collided too.
- **Fix:** a forced recovery's epoch is at least the number of 10 s intervals since 2025. The later command therefore outranks the earlier one everywhere.
- **Rejected:** a lone survivor that yields to running peers. Other cells would still cache its higher control version, and it fails once a spare has joined that survivor.
- **Test:** `RejoinTest.earlierSurvivorQuarantinesItsDataAfterTheRecoveryOfAnotherReplica`, which fails without the fix.
- **Cost:** terms and versions exceed 2^53 after a forced recovery, so the term metric omits the epoch.
- **Limit:** the two replicas share nothing but time. If the second host's clock is behind by more than the time between the commands, the first recovery wins.
  Two commands in the same 10 s interval still get the same epoch. `RejoinTest.laterRecoveryWinsAlthoughItsClockIsBehind` is an expected failure.
  The command cannot do better from its own disk, which is the same whether or not the other recovery took place.
  Nor can the replicas when they meet. Let A trade and die before B is recovered, or B before A, with the same clock readings: all disks are equal in both histories, and the right winner differs.
