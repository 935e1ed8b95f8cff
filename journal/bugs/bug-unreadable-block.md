# An unreadable block was never repaired

- **Found by** an independent test of storage.
- **Symptom.** With `EIO` on one block of a history file, the leader answered 503 indefinitely. After a restart, its replica restarted in a loop.
- **Cause.** Only a wrong checksum counted as damage.
- **Fix.** A failed read from an open local file is damage too, as is a missing statement file. A failure to open is not, because a lack of file descriptors causes that.
- **Side effect.** Damaged replicas wait for intact peers, so a brief read failure on two nodes would have stopped the shard until a restart. A replica that no peer repairs within 15 election timeouts therefore loads its files again, if it only failed to read them.
- **Tests.** `UnreadableFileTest` and `UnreadableHistoryTest`. All cases failed without the fix.
- **Cost.** One transient read error makes a replica copy a snapshot, and leaves a quarantine directory.

## The error named no cause

- **Symptom.** Here and with an unreadable archive, the 503 said only "the leader of shard 1 is unknown".
- **Cause.** After each failure the client searches for the leader, and its timeout usually passed during that search.
- **Fix.** That message also has the last attempt's failure.
- **Test.** `UnavailableReasonTest`, which failed without the fix.
