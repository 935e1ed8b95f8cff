# The audit missed a replica whose committed entries had other terms

- **Found by** an occasional failure of `AuditTest.findsAReplicaWithAnotherLog`.
- **Cause:** logs conflicted only if they shared a term after their first difference. The test's two clusters can elect their first leaders in different terms.
  That cause was inferred from the code, because the failed run's logs were gone.
- **Fix:** a difference that both replicas' snapshots cover is a conflict in any terms. The test's second cluster now takes a snapshot.
