# A flipped bit in a kept snapshot expired recent events

- **Found by** an independent test of storage.
- **Symptom.** Events of 70 s ago got 410 at a retention of 100 s, and a move made that permanent.
- **Cause.** A snapshot read the position up to which events expire from the oldest kept state, without its checksum. A standby likewise loaded a state that it had stored long before.
- **Fix.** Every state is verified before it is read. Damage makes the replica recover from its peers.
- **Test.** `ArchiveSafetyTest.damagedBaseSnapshotIsNotReturned`, which failed without the fix. The standby's load has no test of its own.
- **Cost.** Once the retention has passed, each snapshot reads one more state file. A standby reads its state twice when it resumes. Neither was timed.
