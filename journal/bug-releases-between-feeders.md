# Cancelled fills on two feeders stayed firm (open between shards)

- **Found by** an independent test of the engine, and again by an independent check of clients' records.
- **Symptom.** Below a substation with 2 kW of import and no export, a fixed 5 kW sell and the buys that offset it were all cancelled, and all billed.
  Where confirmed limits left no headroom either way, a derating stayed pending in the same way.
- **Cause.** Feeders released and curtailed only in turns, each as large as the headroom. A release stops at the order's minimum power.
- **Fix on one shard.** Its markets commit together. If a tick leaves releases or curtailments waiting in both directions, `JointReduction`
  executes the part that fits every limit, and moves the allowances. The releases have one price, and their energy moves the slices as relief does.
- **Fix between shards.** A release requests only what the opposite releases of its own feeder leave. Before, `CurveBuilder` requested the whole
  fill, and the parent gave the headroom to a queued order.
- **Tests.** `JointReductionTest`, `OpposingLimitsTest.deratingTakesEffectBetweenTheOppositeLimitsOnOneShard`, and in `MinimumPowerAllowanceTest`
  `cancelledFillsOnTwoFeedersAreReleasedBelowANarrowLimit` and `releaseRequestsOnlyWhatTheOppositeReleasesOfItsFeederLeave`. All fail without
  the fixes, except the one in which a limit must keep both fills firm.
- **Cost.** The net power of a joint release does not wait for supply depth, so near a tranche edge it can get the next tranche's price. Where live orders
  rely on some of the releases, the search is greedy and can miss a subset that fits. Throughput was not measured.

## Why it stays open between shards

With a fixed 5 kW sell and a flow that must stay between 0 and 2 kW, the other feeder must buy at least 5 kW before the release and at most 2 kW after it.
One shard commits first, and a partition can keep the other from following. The same holds for a curtailment without headroom.

| Option | Why not |
|---|---|
| Both commit after a prepare step | A partition in between leaves a limit exceeded |
| Turns below the minimum power | The device gets a firm schedule that it cannot follow, and keeps it in a partition |
| Move the markets to one shard automatically | It would work, as `cluster move` does, but was not attempted. The control shard knows nothing of a slot's orders |

Placement splits a substation that exceeds a shard's share of the load, which is usual in a network of one or two substations.
`cancelledFillsOnTwoShardsAreReleasedBelowANarrowLimit` and `OpposingLimitsTest.deratingTakesEffectBetweenTheOppositeLimitsOfTwoAncestors` are expected failures.
