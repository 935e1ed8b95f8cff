# A stalled command ended a later pause, or confirmed a later recovery

- **Found by** a review of the project's own records.
- **Cause:** both commands named the state that they had read, but could read it long after they started. Two pauses also shared a reference if a restart, and not a resume, had ended the first.
- **Fix:** a pause takes a new reference, which protects it from a resume that has already read. A resume that reads late finds a pause that is younger than itself, and refuses. It compares two durations, so no clocks need agree.
  `confirm-recovery --yes` refuses if the cluster's directory has issued an epoch since the command started, or if its list took over 120 s.
- **Limit:** with only `cluster.json`, a whole further recovery within those 120 s is not noticed.
- **Tests:** `RecoveryConfirmationTest.stalledResumeEndsNoLaterPause`, `RecoveryCommandsTest`.
