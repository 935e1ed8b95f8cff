# Admission ignored scheduled limits and the copies of supply curves

- **Found by** reading, after the fix of [heap exhaustion by orders](bug-43-heap-exhaustion.md).
- **Cause:** The estimate had scheduled limits and the next week's supply, but admission never refused them. It lacked the supply curves, of which each
  end of a link has a copy in a message, in a snapshot and after a restore: 1.8 MB with 256 tranches in 865 slots.
- **Fix:** The estimate counts each market's curves. Admission projects a request's limits on a copy of the schedule, so repeats, replacements and
  splits count exactly. It runs on the leader before the log, so replicas and replay see only what was admitted. [The thresholds](../../docs/reference/node.md#full-memory)
  let the operator pass the point at which orders stop, or a full book would block next week's outages.
- **Rejected:** Admitting tranches by their growth. Curves grow without an operation as slots enter the horizon, and on other cells. A fixed share of the limit bounds both.
- **Tests:** `FullDiskTest.limitsAndSupplyStopAtTheirMemoryLimitsWhileDeratingsContinue` and `oneRequestCannotExceedTheMemoryLimit`, and
  `BookMemoryTest.estimateIncludesEachMarketsCopyOfTheSupplyCurves` and `limitsCountAsAdmittedBeforeTheNextEstimate`. Each fails without the fix.
- **Regression:** An independent test found that memory stayed full after all limits were removed, because their steps stayed and were counted. Equal steps now merge,
  and ended limits are dropped as slots close. Both cases of `BookMemoryTest.estimateFallsWhenLimitsAreRemovedOrEnd` failed before.
  In a rerun with 160 MiB heaps, a node then stopped once limits were refused. Its log was not kept. The estimate of 340 bytes for a limit was too low, and is now 600.
- **Not covered:** Limits that start at once are always admitted, and thousands of replacements among them can still split a schedule.

Each case ran once on three nodes, with three clusters on four cores. The nodes' logs were not kept.

| Input | Before | After |
|---|---|---|
| 1,000 periods on each of 200 feeders, 128 MiB heaps | A shard was left without a leader | Refused after 10,858 periods. A derating then succeeded |
| 256 tranches in 864 slots above 400 feeders, 512 MiB heaps | A shard lost its leader, and 20 attempts failed | Refused above 10 tranches. A derating then succeeded |
