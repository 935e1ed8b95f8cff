# `audit` passed a backup that a restore refused

- **Found by** an independent test of the operator's tools.
- **Symptom.** With one flipped bit in a history file of a backup, `audit` passed and `cluster restore` failed.
- **Cause.** The audit compares a replica's history directory, which a backup lacks, and read only the backup's state and log.
- **Fix.** It verifies every file in a backup's manifests, as a restore does.
- **Test.** `DamagedBackupTest`, which failed without the fix.
- **Cost.** The audit of a backup reads each file once more.
