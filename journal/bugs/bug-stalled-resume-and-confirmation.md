# A stalled command ended a later pause, or confirmed a later recovery

- **Found by** a review of the project's own records.
- **Cause:** both commands named the state that they had read, but could read it long after they started. Two pauses also shared a reference if a restart, and not a resume, had ended the first.
- **Fix:** a pause takes a new reference, which protects it from a resume that has already read. A resume that reads late finds a pause that is younger than itself, and refuses. It compares two durations, so no clocks need agree.
  `confirm-recovery --yes` refuses if the cluster's directory has issued an epoch since the command started. With only `cluster.json`, it refuses if a node has started since then, because every recovery starts one.
  That replaced a limit of 120 s for its list, inside which a whole further recovery went unnoticed.
- **Cost:** without the directory, a node's start during the command makes the operator repeat it.
- **Tests:** `RecoveryConfirmationTest.stalledResumeEndsNoLaterPause`, `RecoveryCommandsTest`.
