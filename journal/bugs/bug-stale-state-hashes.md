# A replica from before a forced recovery disputed the survivor

- **Found by** a tester, by reading. It was not shown on separate processes.
- **Showed:** in a test, one report of such a replica made the survivor's state disputed, in which a shard decides nothing. Two would outvote it.
- **Cause:** a recovery reuses log indexes, and reports named only the index. A peer that was paused or cut off keeps reporting the hashes of lost entries.
- **Fix:** a report has the recovery count of its last hash. A replica drops reports whose count is not that of its own term.
- **Test:** `DivergedLeaderTest.survivorIgnoresTheHashesOfReplicasFromBeforeItsRecovery`, which failed without the fix.
