# Draining a full node refused orders

- **Found by** an independent test of storage.
- **Symptom.** 53 of 1,349 orders were refused as `disk_full` during the drain of one full node.
- **Cause.** The shard took a majority of the four assigned nodes. Until the spare had reported, those three included the full disk.
- **Fix.** It takes the two best disks among the log's members. A replica reports its disk as soon as it starts.
- **Test.** `DiskMonitorTest.oneFullDiskStopsNothingBeforeItsReplacementHasReported`, which failed without the fix.
- **Cost.** While the log has the old and the new membership together, two full disks of four can go unnoticed.
