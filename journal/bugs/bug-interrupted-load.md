# An interrupted load duplicated or restored devices, or never finished

- **Found by** an independent test of the operator's tools.
- **Showed:** after `cluster load` was killed, an operator could enrol an existing id on another shard, and the same command then filled twice. The repeated load restored a removed device,
  and after a `rating` or a `retire` it failed for good.
- **Cause:** nothing told the load's operations from an operator's. Every enrolment skipped the search on other shards, and the repeat inferred its progress from attributes that operators can change.
- **Fix:** the load marks its requests. The state machine skips them for a market that has opened, and refuses device and rating changes of one that has not. No other enrolment runs until the load has finished, and
  `cluster status` exits with 1 meanwhile. Using only the market's state would have left an operator's enrolment on an unopened feeder without a search.
- **Test:** `InterruptedLoadTest`, whose four cases failed without the fix.
- **Cost:** the command line of 0.3.0 cannot load a cluster of this release.
