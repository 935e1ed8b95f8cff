# A snapshot install never restarted

- **Found by** the project's records: one failure of `RandomFaultTest`, whose log was not kept.
- **Showed:** a follower answered heartbeats, but got no entries and no snapshot until the leader changed.
- **Cause:** when a follower's rejection arrives after an install has started, SOFAJRaft 1.4.1 discards the install but stays in the state `Snapshot`, and ignores each later one.
- **Fix:** `InstallGuard` reports such a rejection as an RPC failure, which resets that state.
- **Test:** `CompactionDuringProbeTest` forces that order by delaying responses, and failed without the fix.
- **Cost:** the install restarts after one heartbeat interval.
