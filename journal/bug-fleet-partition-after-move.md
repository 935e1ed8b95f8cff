# A fleet partition that started after a move dropped and repeated rows

- **Found by** an independent test of the clients.
- **Showed:** two feeders exchanged shards, and one of two partitions was run again. One feeder's orders and derating were never sent, the other's were sent twice, and both partitions exited with 0.
- **Cause:** each process took its markets from the routing table at its own start.
- **Fix:** the market's first shard, which the routing table now holds, selects the partition that sends its rows. A rerun first reads the history of every shard that holds one of its feeders.
- **Test:** `FleetCommandTest.partitionsThatStartOnEitherSideOfAMoveSendEachRowOnce`. Without the fix, neither partition sent a row.
- **Failed attempt:** a hash of the market's id. An independent test showed that a late partition's fills then missed the other partition's files, with no move. `partitionTradesOnlyOnTheShardsThatItRecords` guards that.
- **Still open:** if the partition of a moved feeder's new shard ends before the partition that sends its rows, the merged files lack those fills, and
  `merge` cannot tell. Running the first again adds them. The sender cannot record them, because a shard's settlement cannot be split by feeder, and the recorder cannot wait for
  a process that may never run. No fix was tried. `FleetCommandTest.mergedPartitionsHaveTheFillsOfAMovedFeeder` is the expected failure.
