# `now` delivered the past events of a new cell

- **Found by** an independent test of the clients.
- **Symptom.** After a cell was added, a stream from `now` delivered four old decisions.
- **Cause.** The subscription took its shards from a cached routing table, and read each shard that it learned of later from the start.
- **Fix.** The initial shards come from a refresh of the table. If the answering node has not learned of the cell either, the old events still arrive.
- **Test.** `GridClientTest.deliversNoPastEventOfAShardThatTheCachedTableLacks`. It fails without the fix.
- **Cost.** One routing call for each subscription from the present.
