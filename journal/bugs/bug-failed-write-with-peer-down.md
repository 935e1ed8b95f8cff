# A briefly full disk stopped a cell until its absent node returned

- **Found by** an independent test of the operator's tools.
- **Symptom.** With one node down, another had no free space for 5 s. Its replicas then waited for the absent node's report indefinitely.
- **Cause.** A failed write restarts a replica through the rejoin gate, which needs both peers because the disk may have forgotten a vote or an entry.
- **Fix.** The process remembers the term and the last entry that were durable when a rejoined replica failed. If the reloaded disk still has both, a majority's reports suffice. Damage, a shorter log or a new process needs both peers as before.
- **Test.** `FailedRunTest.replicaWithAnIntactDiskRejoinsAMajority`, which failed without the fix. Its other case checks that a replica which lost entries still waits.
- **Cost.** None known.
