# Review of the checks that changed in 0.4.0

A second reader, who wrote none of the changes, compared every existing test, checker and audit with release 0.3.0, up to commit 204b2132. The review is by reading. Only the restored checks were run.

## Weaker without a reason

| Check | Change | Verdict |
|---|---|---|
| `audit`, measured reductions | The running and the next slot can now have different reductions. The audit held both to the lower one | **Restored.** Each slot is held to its own. `FlowAuditTest.holdsEachSlotToItsOwnReduction` |
| `ReleasedResponses` | It copied `epochId` from the actual response, also where nothing was restored | **Restored.** An upgrade must keep the epoch, and a restore must change it |
| `MixedSimulationTest`, seed 2,210,281 | Its expected failure was removed when the seed shifted, so it passed under the name of an open bug | **Replaced** by a direct expected failure in `ConcurrentDivisionTest` |
| `MixedSimulationTest`, seed 3,012,913 | Its expected failure was removed when the seed shifted, before its cause was known | **Replaced** by seed 7,100,989, one of 3,000 with similar features. The old seed turned out to be [a fault of the check](bugs/bug-supplier-check-missed-the-previous-curve.md). The new one fails `SOLVENCY` with the repaired check too. It is not traced, so it may be another |

## Looser, with a reason

| Check | Change | Verdict |
|---|---|---|
| `NodeModel`, `SafetyChecker`, `CapacityChangeTest` | The looser of the pending and the effective forecast counts | Accepted. It follows the new rule, as for limits and in `audit`. The test asserts the exact new flow |
| Mixed `REDUCTION`, bounds | They allow for descendants' outages, and are waived in a switch with an outage on its paths | Accepted. The expected base load depends on when the outage began |
| Mixed `REDUCTION`, waiver | No check after a revised forecast below an outage | Accepted only as a known issue. It hides an open bug, and must go with the fix |
| Mixed progress checks, `ProgressChecker` | Base load offsets nothing in a half hour with an outage | Accepted. The capacity must still be equal, and the safety checks are stricter by the same rule |
| `RecoveryTest`, cut-off market | It sums only the fills that a node shows as firm, and expects no excess | Accepted. It also asserts that the omitted fill is withheld, adds a device, and checks twice as many ticks |
| `OrderChecker`, `TermsCheck` | Fills outside an amended window do not count towards the order's energy | Accepted. It is the documented rule. Without such fills both are exact, and with them the tolerance is 1 Wh a step |
| `IdleChecker`, `PENDING_RELEASE` | A release may wait for its feeder's holdback | Accepted. It follows the new rule, and applies only with a holdback before the gate |
| `MoneyChecker` | A release that an operator forces counts as a curtailment | Accepted, as both refund what was paid. It is wider than necessary: an order stays marked, so its owner's later releases count too |
| Mixed `SUPPLIER` and `SOLVENCY` | Releases and mean prices can show a trade on the previous curve, also for one tick on one shard | Accepted. It applies only just after a publication, to a price that the new curve lacks or does not span |
| `bench`'s `OrderAudit` | An order may exceed its energy by what was delivered of a pending release | Accepted, by the same rule as `OrderChecker`. It is wider, since it ignores the window |
| `ReferenceFeeder` | A release gives up the dearest Wh, clips a fill to the window and respects the holdback | Accepted. The comparison is unchanged. One author changed model and engine, so it shows only that they agree |
| `DeviceRemovalTest` | The removal is the owner's | Accepted. The amounts are unchanged, and an operator's removal has another rule |
| `ChangeLogTest` | The clock passes the keys' retention before an eviction is expected | Accepted. Keys are now retained by time |
| `AccessApiTest`, former owner | It reads its own statement, instead of 404 | Accepted. The test asserts that it lacks the successor's order |
| `CheckScenario` | Feeders without base load get a forecast of 0 kW | Accepted. They would otherwise sell nothing, so the load is as before |

## As strict, or stricter

| Check | Change | Verdict |
|---|---|---|
| `audit`: `TREE`, a backup's damaged files, base load in an outage | New checks | Stricter |
| `SupplyAudit`, `RecoveryInjector`, `OneSidedNettingTest`, `ClosingCorrectionsTest`, `SupplyRecoveryTest` | `ConfirmChildren` replaces `OpenMarket` | Equal |
| `RecoveryHoldTest` | The same, and it asserts no fill before the root is confirmed | Stricter |
| Mixed `FEEDER_CURTAILMENT_ORDER` | New. It has excuses for faults, switches and pending forecasts | Stricter, since the earlier check remains |
| `NodeLedger` | It reads each slot's reduction from the engine | Equal |
| `SwitchInjector` | A derating of the old path no longer excuses an open switch | Stricter |
| `FeederSwitchTest` | An outage of the old parent curtails. Every shard is confirmed | Stricter |
| `MassEventTest` | It counts schedule changes, not events | Equal. The totals and the bound on each tick's events remain |
| `MinimumPowerAllowanceTest` | The remainder goes in the same input | Stricter |
| `PartSlotLimitTest` | Power outside the limit's period stays | Equal. The old values were the bug |
| `ReportTest` | A derating of 6 minutes counts as 0.1 hours | Equal. The old value was the bug |
| `InterruptedTradesUpgradeTest`; seeds 2,600,348 and 3,014,891 | Expected failures removed with their fixes. The first checks the net flow after each tick | Stricter |
| Seed 5,104,495 | Removed | Equal. `CurtailmentOrderTest` has a direct expected failure |
| `TestGrid` | A move takes the other markets of an open switch along | Equal to what the cluster does |
| `DeviceChangeTest` | It reads the same sequence through the owners' periods | Equal |
| `ClusterCommandTest`, `DashboardTest`, `LimitDialogTest` | Sign-in by a code that works once. More texts are awaited | Stricter |
| `InvoiceCommandTest` | More devices and bad rows. The misaligned start is relative to the clock | Stricter |
| `RecoveryCommandsTest`, `TokenReachTest`, `PrefixInvoiceTest`, `MessageCodecTest` | More assertions and cases | Stricter |
| `AccessApiTest`, bulk enrolment | Another's home gives 403, and a case for 400 is added | Equal. No device may be enrolled |
| `ChangeOrderTest`, version read | The read starts after a creation has committed | Equal. It still must be waiting, and precede the later change. It then failed once more, so the setup now repeats until the read waits. That change had no second reader |
| `ChangeOrderTest`, missed resume | It reads the resume count after the pause | Equal |
| `RepeatedChangeTest` | A late equal change is refused, instead of acknowledged | Stricter. The version still must stay |
| `OperatorCommandsTest` | The excess is 8 kW, not 6 kW | Equal. It includes the margin of 2 kW |
| `LostMarketTest` | The problem must be listed for 5 s, and the added market be unconfirmed | Equal. The problem may appear later, but must last |
| `NodeReturnTest` | It confirms the recovery before it trades | Equal |
| `UpgradeTest`, `write_upgrade_fixture.py` | The data of 0.3.0, and the change log's format | Stricter |
| `SuspendedLeaderTest` | A third case stops both clocks | Stricter |
| `rules-digest.txt` | Regenerated with rules version 5 | Equal |
| `UnreadableFileTest`, `FullDiskTest`, `LostMoveTest`, `TestClusters` | Code moved into shared methods | Equal |
| `MarketClockTest`, `SnapshotStoreTest`, `SequencerTest`, `TokenCheckTest`, `HistoryCheckerTest`, `EventJsonTest`, `ConcurrentWritersTest`, `TradeStreamCostTest`, `GatewayStreamTest`, and the clusters and shards of the fixtures | New arguments, setup or visibility | Equal |
