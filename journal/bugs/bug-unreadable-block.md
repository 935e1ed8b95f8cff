# An unreadable block was never repaired

- **Found by** an independent test of storage.
- **Symptom.** With `EIO` on one block of a history file, the leader answered 503 indefinitely. After a restart, its replica restarted in a loop.
- **Cause.** Only a wrong checksum counted as damage.
- **Fix.** A failed read from an open local file is damage too, as is a missing statement file. A failure to open is not, because a lack of file descriptors causes that.
- **Side effect.** Damaged replicas wait for intact peers, so a brief read failure on two nodes would have stopped the shard until a restart. A replica that no peer repairs within 15 election timeouts therefore loads its files again, if it only failed to read them.
- **Tests.** `UnreadableFileTest` and `UnreadableHistoryTest`. All cases failed without the fix.
- **Cost.** One transient read error makes a replica copy a snapshot, and leaves a quarantine directory.

## The repair discarded the only complete log

- **Found by** an independent test of the fix above.
- **Symptom.** One peer lagged and one had an empty disk. After 25 s of `EIO` at its start, the third replica quarantined its intact log, and five acknowledged orders vanished with status `ok`.
- **Cause.** An unreadable segment counted as empty, so any peer's log seemed to be as complete.
- **Fix.** Its end is now unknown. Such a log is replaced only while the peers run as leader and follower, so that they have every committed entry.
- **Test.** `UnreadableFileTest.onlyCompleteLogIsKeptWhileItIsUnreadable`, which failed without the fix.

## The repair stopped a shard that had a peer down

- **Found by** the same test.
- **Symptom.** With one node down, half a second of `EIO` on the leader's history stopped the shard until that node returned.
- **Cause.** The replica stopped for a repair that needs both peers.
- **Fix.** After a failed read of the history or by the scrubber, a replica first probes its peers, and runs on if one is absent.
- **Test.** `UnreadableFileTest.readFailureStopsAReplicaOnlyWhileAllItsPeersRun`, which failed without the fix.

## The error named no cause

- **Symptom.** Here and with an unreadable archive, the 503 said only "the leader of shard 1 is unknown".
- **Cause.** After each failure the client searches for the leader, and its timeout usually passed during that search.
- **Fix.** That message also has the last attempt's failure.
- **Test.** `UnavailableReasonTest`, which failed without the fix.
