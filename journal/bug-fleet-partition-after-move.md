# A fleet partition that started after a move dropped and repeated rows

- **Found by** an independent test of the clients.
- **Showed:** two feeders exchanged shards, and one of two partitions was run again. One feeder's orders and derating were never sent, the other's were sent twice, and both partitions exited with 0.
- **Cause:** each process took its markets from the routing table at its own start.
- **Fix:** the market's first shard, which the routing table now holds, selects the partition that sends its rows. A rerun first reads the history of every shard that holds one of its feeders.
- **Test:** `FleetCommandTest.partitionsThatStartOnEitherSideOfAMoveSendEachRowOnce`. Without the fix, neither partition sent a row.
- **Failed attempt:** a hash of the market's id. An independent test showed that a late partition's fills then missed the other partition's files, with no move. `partitionTradesOnlyOnTheShardsThatItRecords` guards that.
