# An archive that timed out stalled trading

- **Found by:** An independent test of the fix of bug 52.
- **Symptom:** On a mount whose calls fail after 5 s, eight requests for archived events delayed another token's order by 26 s. One repeated
  batch delayed the same token's next order by 89 s.
- **Cause:** Each read waited for the mount on one of the node's two query threads or four stream threads.
- **Fix:** `ArchiveTimeout` lets those threads wait 1 s. Their later reads fail at once until the overdue one has returned and 10 s have passed.
  Moves, backups, `replay` and `audit` wait without a limit.
- **Test:** `ArchiveTimeoutTest`, which times out without the fix.
- **Cost:** An archive that needs over 1 s for a block cannot serve events or statements.
