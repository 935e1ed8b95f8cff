# `fleet` wrote settlement before the last slot was final

- **Found by** an independent test of the clients.
- **Showed:** its `settlement.csv` paid the supplier £0.029, against £0.066 in `replay`.
- **Cause:** it read at the last deadline, and a supply point posts its correction after every feeder has closed the slot.
- **Fix:** it waits until each root has closed the ended slots.
- **Test:** `FleetRerunTest.endedSlotIsFinalWhenTheFleetEnds`, which failed without the fix.
- **Regression:** an independent test found that a partition waited for the roots of other partitions. It now waits only for those on its shards
  (`partitionEndsWhileTheShardOfAnotherPartitionsRootIsDown`, which failed before).
- **Cost:** a partition with a root ends only while every market below that root is available.
- **A last deadline inside a slot** had the same effect, which an independent check of clients' records found. A replay now runs to the end of that slot, if that
  follows within five real minutes and before `--until`. `FleetRerunTest.replayThatEndsInsideASlotWaitsUntilThatSlotIsFinal` failed without that.
- **Limit:** at a clock speed below 6 the end of a half hour can be further away. The files then hold the running slot as it is, with a warning.
  A wait of up to a whole slot was not tried. The warning did not stay with the files, and `--until` gave none, so `finality.csv` now has the first unfinished slot
  (`FleetRerunTest.unfinishedSlotIsNotReportedAsFinal`). A column in `settlement.csv` would make the files of `fleet` and a later `replay` differ with equal amounts.
  Leaving out the open slots would break the match with `fills.csv`.
