# The audit missed a replica whose committed entries had other terms

- **Found by** an occasional failure of `AuditTest.findsAReplicaWithAnotherLog`.
- **Cause:** logs conflicted only if they shared a term after their first difference. The test's two clusters can elect their first leaders in different terms.
  That cause was inferred from the code, because the failed run's logs were gone.
- **Fix:** a difference that both replicas' snapshots cover is a conflict in any terms.
- **Second fix:** a second reader saw that a foreign log without a snapshot still passed, and that the test had been given one. A leader proposes nothing until its
  term's first entry has committed, so a log with a proposed entry proves that commit. Logs of one recovery epoch must agree up to there. The test has its original input again.
- **Test:** `LogComparisonTest.findsLogsWhoseLeadersCommittedDifferentEntries`, which failed without the second fix.
- **Limit:** a foreign log that differs only after the first entry of its last term looks like a deposed leader's, and passes.
