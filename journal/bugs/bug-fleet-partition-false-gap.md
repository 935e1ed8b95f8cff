# `fleet --partition` reported an event gap that did not exist

- **Found by:** An independent test of the clients.
- **Symptom:** Exit code 1 and "event 3 of device 'added-ev' follows event 1", after a feeder outside the scenario had moved to another partition's shard and back.
- **Cause:** A partition checked the sequences of every feeder that began on its shards, but followed only the scenario's feeders to other shards.
- **Fix:** It checks only the feeders that it follows. A whole fleet and `audit` still check all.
- **Test:** `FleetRerunTest.partitionReportsNoGapForAMovedFeederOutsideTheScenario`.
