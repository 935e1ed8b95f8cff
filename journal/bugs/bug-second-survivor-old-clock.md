# A second survivor with a simulated clock never traded

- **Found by** an independent test of forced recoveries, on six nodes. It is **open**.
- **Showed:** node-4 was force-recovered, traded and was lost while the cluster was down. Node-5 was force-recovered and started 20 s before the other cell.
  Its markets were still reconciling after 100 to 160 s. Another forced recovery of node-5 ended that, and starting the other cell first avoided it.
- **Cause:** the isolated node resumes the simulated clock from its own log, before the first recovery. `ShardClock.computeRecoveryVersion` then gives
  versions below those that its peers have received, and they drop every update.
- **Not built:** continuing from the version that a peer acknowledges. Forecast versions and period ids have the same lower bound, and each would need its own exchange.
- **Test:** `RecoveryTest.marketTradesAlthoughTheSecondSurvivorResumesAnEarlierMarketTime`, an expected failure.
