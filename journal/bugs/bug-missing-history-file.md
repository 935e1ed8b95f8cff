# A leader with a missing history file kept leading

- **Found by:** An independent test of the operator's tools.
- **Symptom:** After a history file was deleted on a running leader, event reads and repeated commands got 503 for over 90 s, and status was healthy.
- **Cause:** Only an invalid record started a recovery from the peers.
- **Fix:** A missing local file that no compaction has replaced counts as damage.
- **Test:** `HistoryTest.fileThatIsDeletedFromAnOpenHistoryCountsAsDamage`, which fails without the fix.
