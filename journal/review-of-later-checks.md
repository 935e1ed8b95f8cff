# Second reading of changed tests and checkers

A tester who wrote none of these changes read `git diff 409ca6ed 1eeaf14e` for the tests, the fault check and the audit. The verdicts come from
reading; the tests were not rerun. Files that only gain tests are omitted. No fault test's limit, timing or seed changed.

## Weaker in some respect

| Check | Change | Verdict |
|---|---|---|
| `ProgressChecker`, opposite trade in the running slot | An order may stay queued if its limit price fails either tranche price of a delivered opposite fill, not only the mean price | Weaker, in line with the documented rule. The tranche prices are inferred from the amount and any publication of the slot, so a fill whose rent happens to give an exact split is excused too |
| `FailingSeedsTest.headroomIsUsed` | The expected failure is removed. `ProgressCheckerTest.sellMayWaitAboveTheCheapestPartOfADeliveredBuy` replaces it | Weaker: the checker changed, not the engine, and this test no longer runs seed 6591. The new test has no case in which the checker must still fail |
| `BookMemoryTest.estimateIncludesTheLowPowerFillsOfQueuedOrders` | Becomes `lowPowerFillsStayWithinTheEstimateWhileMemoryIsFull`, with the same workload and 25% bound under critical memory pressure | Weaker than the expected failure: below critical pressure the fills may still exceed the estimate, and the test sets the pressure itself. Stricter in that all headroom must sell |
| `AuditTest.findsAReplicaWithAnotherLog` | The foreign cluster takes a snapshot. `LogComparison` now reports any difference that both snapshots cover | The audit is stricter and the test's input is narrower. A foreign log in other terms without a snapshot, the inferred cause of the intermittent failure, still passes this comparison. The test does not force different terms, so it can pass without the fix |
| `MoveAudit` | A repair may remove a market that no shard owns at that point | Weaker for repairs only, which a lost arrival requires. It does not verify that an arrival was lost, so a repeated repair passes too |
| `ShardAudit` | A settlement gap is a violation. Postings recovered from an import receipt count as an opening balance | Stricter for gaps. Recovered postings are trusted, because their events are lost |
| `PriorityBudgetTest` | Removed with its class. `SequencerTest.leavesMostOfTheCoreToALaggingFollowerWithoutDelayingTicks` covers the new mechanism | Stricter on quote age and latency. Weaker in that the new test does not check that full throughput returns after the lag, or how `ShardReplica` computes the lag |
| `ChangeLedgerTest`, the two tests of 0.1.0 records | The records have a client id and an applied count, as 0.1.0 stored them | Weaker for loads: only a first load must be recognized, so a repeated load's rows count as an operator's. Stricter for operators: an added feeder and a batch of forecasts must stay protected |

### Repairs

Another tester, who wrote none of the repairs, read them and ran their tests on `c87c33e8`.

| Check | Repair | Verdict |
|---|---|---|
| `ProgressChecker`, `FailingSeedsTest` | `FillPriceLog` records the better tranche price from the feeder's curve at the trade, and none for an amount with a rent or a margin. An order that lost its fills before their start excuses nothing | Resolved. `ProgressCheckerTest` has three cases that the inferred prices wrongly excused. It runs seed 6591, whose trades have shifted, and 4162, the only one of seeds 1 to 9,000 that needed the rule |
| `BookMemoryTest` | The expected failure is back. The bound applies at every step | Resolved. The bug is open, and the test still sets the pressure, now from the estimate |
| `AuditTest` | No snapshot, as originally. `LogComparisonTest` forces different terms | Resolved: that case fails with the old `LogComparison` |
| `MoveAudit` | It reports a repeated repair, and one of a logged departure | Resolved for those: three tests fail with the old audit. A first repair is still trusted |
| `SequencerTest` | It requires 95% of the core for commands after the lag. `FollowerLagTest` covers the computation | Resolved |

## Stricter

| Check | Change | Verdict |
|---|---|---|
| `ProgressChecker` and `SafeTurns`, curtailments | A waiver needs a turn of 0 W for that market, slot and direction, with and without pending forecasts. Continuing curtailments no longer extend the timeout by themselves | Stricter: one blocked slot used to excuse every pending change. It ignores shard placement, so it also excuses a stall on one shard, which `JointReduction` should end |
| `MoneyPropertiesTest` and `SlotTrades` | The spread has an upper bound. Only releases get the 0.1p tolerance. Relief must have an offer's limit price, fit the cap and net to zero | Stricter, with the same random draws |
| `FaultCheck`, `FaultSchedule`, `FaultResult`, `MoveTraffic`, `Observation` | The failover limit also applies in runs with moves, to the feeders that did not move | Stricter; unchanged without moves. Moving feeders still have no limit |
| `SupplyAudit` and `SupplyAuditTest.settleAndCheck` | The audit takes capacity changes from the tree under check. The test merges the shards into a new audit, as the command does | Stricter test. The audit now applies its existing tolerance after a derating, and a new case shows that another slot gets none |
| `GatewayStreamTest.refusesToResumeAFeedThatBeganWhileACellWasDown` | Becomes `feedThatBeganDuringTheOutageOfACellResumes` | Stricter: it requires every event exactly once instead of a refusal, and no cursor while a whole cell is down |
| `SnapshotTriggerTest` | No snapshot after 8 s of apply time, instead of 60 s. A snapshot after 15 s, instead of an expected failure at 90 s | Stricter bound on replay. The 60 s assertion required the bug |
| `MassEventTest.oneSlotOfOneLargeFeederCrossesInSteps` | No longer an expected failure. It checks 100 ticks and the event total instead of one tick | Stricter, with the same bound per tick |
| `LostMoveTest.tradeThatWasLostWithADepartureIsSettled` | No longer an expected failure. The rows must equal those before the loss, and replay must name the market. The expected status text follows the fix | Stricter |
| `RejoinTest.recoveryPermitSurvivesAChangeOfPermissions` | No longer an expected failure. It is skipped without file birth times | Stricter. JDK 17.0.15 reported birth times on the test machine; elsewhere the bug remains and the test is skipped |
| `MinimumPowerAllowanceTest.cancelledFillsOnTwoFeedersAreReleasedBelowANarrowLimit` | No longer an expected failure. A variant on two shards is a new one | Stricter, with the same assertions |
| `RecentCurtailmentsTest.slotExpiresWhileAnotherIsCurtailed`, `BookMemoryTest.admissionCountsSupplyBeyondTheHorizon`, `UpgradeTest.changedMinimumPowerIsRefusedAfterAnUpgrade` | No longer expected failures. The first two gain assertions | Stricter |
| `MaintenanceTest` | A removed node must say so at `/readyz` | Stricter |

## As strict

| Check | Change | Verdict |
|---|---|---|
| `FleetCommandTest.decidesEachRowOnceOverResumedAndPartitionedRunsWithALeaderKilled` | An earlier run and a wait for settlement replace up to 20 reruns | As strict: all assertions on results remain, and the earlier run's files must agree too |
| `rules-digest.txt` | New digests under rules version 3 | As strict while version 3 is unreleased. Builds with the earlier digest have the same version and other behaviour |
| `OpposingLimitsTest` | The shard count is a parameter | As strict: both old cases keep four shards |
| `SequencerTest` | The simulated log charges time for messages and reports follower lag | As strict: both are 0 in the old cases |
| `SettlementPagerTest`, `MarketCacheTest`, `ChangeBatcherTest` | New constructor arguments and visibility | As strict |
| `GoldenSnapshotTest`, `ReliefLockTest`, `ClusterBackupTest`, `TokenReachTest`, `DivergedLeaderTest`, `DivergenceDetectorTest`, `MassEventTest.largeBookWithoutHeadroomCrossesInSteps` | Helpers extracted for new tests | As strict: same inputs and assertions |
| `TestGrid`, `NodeModel`, `SimulatedCluster`, `UnreplicatedShard`, `Replay` | They record or report more | As strict: the defaults are unchanged |

## `SlotTrades`

`canNetToZero` kept the sums of subsets in a hash set, and did not end in useful time for some seeds. The bit set computes the same predicate. With it, seeds 0 to 9,999 of
`MoneyPropertiesTest` passed. The slow seeds showed a [bug](bugs/bug-relief-for-a-rounded-wh.md).

The bound after a timeout stays loose. Without it, 51 of 2,000 seeds fail. The exact price depends on which balancing rounds had reached the feeder,
which the events do not show.

## Changes after `1eeaf14e`

The reader of the repairs also read these changes, up to `213ff11e`, `29d7edb5`, `64cd2707`, `902110a9` and `5a342217`.

| Check | Change | Verdict |
|---|---|---|
| `SupplyAudit`, `RentPayments` | They add back a curtailment's reversed spread and relief's negative spread | Weaker. The allowance is the engine's own posting, with no independent bound, and opposite postings do not cancel. A posting without energy or a supplier's amount skips the rent check |
| `SnapshotTriggerTest` | The bound on a leader's replay is an expected failure at 90 s again | Weaker, because the fix was reverted. This replaces the row under "Stricter" |
| `OpposingLimitsTest`, `MinimumPowerAllowanceTest`, on several shards | No longer expected failures. The fixture moves the markets that the engine lists as deadlocked | Weaker in that a move takes no time. The assertions are the same, and a limit that had become 60 s is 30 s again. `DeadlockMoverTest` covers real moves for a release, not for a derating |
| `FailingSeedsTest` | Seed 16,249 was removed with its fix | Restored; it passes |
| `ChangeLedgerTest` | Rows have the time of the 0.1.0 load, not 0 | Follows a stricter rule: a new case protects the load from an older row |
| `ShardAudit`, `MoneyPropertiesTest`, `SliceValueTest`, `OldRepeatTest` | A hash of an entry that is no checkpoint is a violation. Network rent must be zero. Two expected failures pass | Stricter |
| `FleetCommandTest` | The other partition's history position must be unchanged, not 0 | As strict |
| `EventJsonTest` | The test supplies the trimmed fill | As strict: `TrimmedFillsTest` checks that the engine supplies it |
| The other changed tests and fixtures | New parameters and extracted methods | As strict |
| New in `SequencerTest`: `latencyIsNormalDuringTheLongestCollectionsAfterAHerd` | It injects pauses of 89 ms | It models the symptom, so shorter collections would not make it pass |
| New in `RentAccountsTest`: `auditAcceptsASaleAcrossAnEdgeWhoseBuyerIsCutOff` | It accepts any violation about payments to the supplier | It covers only the audit's other checks |
| New in `RecoveryTest`: `marketTradesAfterTheRecoveryOfASecondSurvivor` | It failed at first, and now has 60 s of market time between the recoveries | Narrower. With no market time between them, one earlier recovery is enough to stop trading |
| New in `QueuedFillPriceTest`: `orderTakesNoDearTrancheOfTheRunningSlotWhileALaterCheapOneIsUnsold` | It allows the engine's maximum spread for a command | Looser than its name: the order may pay 83% more than the cheap tranche |
| New in `MoneyPropertiesTest`: `auditAcceptsCurtailments` | Its default seeds omit 1,482, which fails | That seed is now an expected failure |

The audit's allowances have since been [bounded](bugs/bug-audit-trusts-spread.md), and seed 1,482 passes. The cut-off buyer's test accepts no violation, and the
running slot's test allows only the slices' rounding of 6 Wh.
