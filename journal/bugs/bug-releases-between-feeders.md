# Cancelled fills on two feeders stayed firm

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

## Between shards

With a fixed 5 kW sell and a flow that must stay between 0 and 2 kW, the other feeder must buy at least 5 kW before the release and at most 2 kW after it.
One shard commits first, and a partition can keep the other from following. The same holds for a curtailment without headroom.
Placement splits a substation that exceeds a shard's share of the load, which is usual in a network of one or two substations.

| Option | Verdict |
|---|---|
| Both commit after a prepare step | A device follows its own feeder's firm schedule. A partition between the two commits leaves a limit exceeded |
| Turns below the minimum power | The device gets a firm schedule that it cannot follow, and keeps it in a partition |
| Place a small network on one shard | It helps no large network, and no existing cluster |
| Move the waiting markets to one shard | Chosen. It needs no new rule or message, and a failed move leaves the fills as they are |

- **Fix.** `RemoteDeadlocks` lists the reachable markets on other shards that wait below a parent with opposite waiting children. After 5 s, the
  `DeadlockMover` of that parent's leader starts an ordinary move of one of them. Each move joins a child to its parent, so the moves end.
- **Tests.** `DeadlockMoverTest` runs a cluster, and fails without the mover. `cancelledFillsOnTwoShardsAreReleasedBelowANarrowLimit` and
  `OpposingLimitsTest.deratingTakesEffectBetweenTheOppositeLimitsOfTwoAncestors` were expected failures, and now make the listed moves on virtual time.
  `DeadlockMovePlannerTest` covers the bounds. `DeadlockMoverTest.deratingOfAFillThatIsOffsetOnAnotherShardTakesEffect` was added later, and passed at once.
- **Evidence.** On three nodes, the script that showed the bug now leaves every device 0 kWh.
  Of 8,000 random small grids with narrow limits on three shards, 227 needed a move. None then kept an excess, and moving all markets
  to one shard released nothing more. The first version followed no waiting child below a local substation, and failed that check in 92.
- **Cost.** Clients' cancels can now cause a move, with its pause and its copy of the history. A backup used to fail during a move,
  and now starts again (`DeadlockMoverTest.backupWaitsForARunningMove`).
  A fill in the running slot is billed for the seconds until the moves end.
- **Still open.** No market moves if that would take the shard above both 1.25 times the mean load and 20,000 devices, because clients could
  otherwise collect a whole supply point on one shard. The operator can still move it.
  `OpposingLimitsTest.deratingTakesEffectBetweenTheOppositeLimitsWithoutAMove` and `JointReductionTest.cancelledFillsOnTwoShardsAreReleasedWithoutAMove` are the expected failures.
- **Needless moves.** A summary lacks the minimum powers of its releases, so markets also move when those cannot execute together. No fix was tried.
  `JointReductionTest.cancelsThatCannotExecuteTogetherCauseNoMove` is the expected failure.
