# A forced recovery loses a moved market, and the status is healthy (open)

- **Found by** an independent test of the operator's tools, in one run with no control.
- **Symptom.** On six nodes, kill node-1, move a feeder from the second cell to the first, lose node-2 and node-3, and force a recovery on node-1.
  `cluster status` exits 0, but the feeder's orders and quotes get 404.
- **Cause, by reading.** The recovered control state assigns the market to its source shard, which has released it.
  `StatusReports.describeRecovery` returns early for a shard that had no recovery.
