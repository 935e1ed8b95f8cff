# A forced recovery lost a moved market, and the status was healthy

- **Found by** an independent test of the operator's tools.
- **Showed:** on six nodes, node-1 was killed, a feeder moved from the second cell to the first, node-2 and node-3 were lost, and node-1 was recovered.
  `cluster status` exited with 0, but the feeder's orders and quotes got 404.
- **Cause:** the recovered control state assigned the market to its source shard, which had released it. Only a shard with a recovery of its own compared its markets with that state.
- **Fix:** after a recovery of the control shard, every shard does.
- **Test:** `LostMoveTest.deviceIsUnavailableAndNotUnknownUntilItsMarketIsReinstated` waits for that report, which was absent without the fix. [Bug 15](bug-15-forced-recovery.md) has the repair.
