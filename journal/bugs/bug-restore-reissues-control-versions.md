# A restored cluster issued the versions of lost control changes again

- **Found by** an independent test of the operator's tools.
- **Showed:** a change of the parameters with an `If-Match` from before a restore overwrote a later change.
- **Cause:** a restore continued at the backup's version, where a forced recovery skips 2^32.
- **Fix:** a restore skips to the next multiple of 2^32, which outdates all earlier versions, plus an offset from the new cluster's id.
- **Test:** `RecoveryCommandsTest.restoreTradesOnlyAfterItsConfirmation`.
- **Cost:** the shards of a restored cluster begin their recovery only once all have a leader.
