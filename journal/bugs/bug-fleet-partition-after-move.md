# A fleet partition that started after a move dropped and repeated rows

- **Found by** an independent test of the clients.
- **Showed:** two feeders exchanged shards, and one of two partitions was run again. One feeder's orders and derating were never sent, the other's were sent twice, and both partitions exited with 0.
- **Cause:** each process took its markets from the routing table at its own start.
- **Fix:** the market's first shard, which the routing table now holds, selects the partition that sends its rows. A rerun first reads the history of every shard that holds one of its feeders.
- **Test:** `FleetCommandTest.partitionsThatStartOnEitherSideOfAMoveSendEachRowOnce`. Without the fix, neither partition sent a row.
- **Failed attempt:** a hash of the market's id. An independent test showed that a late partition's fills then missed the other partition's files, with no move. `partitionTradesOnlyOnTheShardsThatItRecords` guards that.

## The recording partition ended first

- **Showed:** the partition of a moved feeder's new shard ended before the one that sends its rows. The merged files lacked those fills, and `merge` exited with 0.
- **Cause:** only the recorder wrote that shard's events. It cannot wait for a process that may never run, and a shard's settlement cannot be split by feeder.
- **Fix:** the sender also writes a copy of the recorder's results. `partition.json` has the recorded positions and those of the sender's last decisions.
  `merge` takes the latest results that cover the decisions, and otherwise exits with 2. A refusal alone would also fail concurrent runs that end a moment apart.
- **Tests:** `FleetCommandTest.mergedPartitionsHaveTheFillsOfAMovedFeeder`, which was an expected failure, and two cases of `ResultMergerTest`.
- **Cost:** a sender of moved feeders reads and stores each recorder's history at its end, and waits up to 10 minutes for their shards. A failed copy is a warning.
- **Regression:** an independent test stopped a sender while its moved feeder's shard was down. It failed after it had written its files, and left no `partition.json`.
  It now reads that shard first. `FleetRerunTest.stopWritesNoFileWhileTheShardOfAMovedFeederIsDown` failed without that.
