# Second reading of the checks that changed with the operator's features

A model that wrote none of these changes read `git diff 3d99f717 e0c588ca` for the tests, the fixtures, the audit and the fault check.
The verdicts come from reading, except where a run is stated. Files that only gain tests or follow a signature are omitted.
No fault test's limit or seed changed. [As applied](#as-applied) has the present checks.

## Wider than their cause

| Check | What it excuses | Narrower form |
|---|---|---|
| `SupplyAudit`, device change | Any change counts as a removal, also a higher rating or a repeated value. All relief that is then open in the tree may lose its buyer | Only a lower rating, a higher minimum power or another owner; best, only if that input releases a fill |
| `SupplyAudit`, measurement or network change | One of them, even a stale measurement or a higher rating, gives every slot of the tree a capacity change, including earlier slots. Relief that is sold while a shard is unsynchronized may then go unfunded | A measurement that sets a reduction, for the slots that it reduces. A lower rating or a switch, for the slots from then on |
| `OrderChecker`, release | After one change, every release of that device has a cause, for ever and for later orders too | Only orders that were live at a restrictive change |
| `SafetyChecker` | Any device change, measurement or network change permits curtailments in all trees for the rest of the run, as a limit already did | Only a restrictive change, or a measurement that raises a reduction |
| Mixed simulation, `DeviceChanger` | Any change relaxes `REFUND` for the device's orders, and `FIRMNESS` and `RENT` for their slots | Only a restrictive change (run) |
| Mixed simulation, `MeasurementInjector` | Any measurement turns off `FIRMNESS` in all slots, and `RENT` until the network is idle. The size of a reduction comes from the market | Only a fresh measurement that is the latest (run), and only in the slots that it reduces |
| Mixed simulation, added feeder | `SOLVENCY` and `SUPPLIER` stop in all slots until the next exact publication, and the final cost is never checked, also on one shard | Only on several shards (run). Since [share rounds](supply-position.md#a-share-for-a-new-feeder) there is no exemption |
| `TestGrid.moveMarket` | A deferred move is dropped, and only `TradeValueTest` reads the result. Another test can pass without its move | Throw, and give the random workloads a `tryMoveMarket` with a count of completed moves |

The three forms marked "run" were applied together to seeds 900,001 to 902,000, and no further seed failed.

With no exemption for an added feeder, those seeds add 231 feeders, and 900,519 and 901,299 fail `SOLVENCY`. In the second, the supplier's account and the spread
are 1.6 pence short after a release, and the release margin holds that amount. So the exemption is needed on several shards. It matches the documented promise, but the
case is [not impossible to fix](supply-position.md#a-tranche-that-is-sold-twice).

## As applied

| Check | Now | Seen to fail |
|---|---|---|
| `SupplyAudit`, device change | Only if a release of that device follows. The audit has no earlier attributes, since the history omits enrolments | `RentPaymentsTest` |
| `SupplyAudit`, measurement or network change | The slots that had a reduction. A margin, a lower rating, a switch or a retirement, for the slots that had not ended. A rating counts as lower if the market has moved since the last one | `RentPaymentsTest` |
| `OrderChecker`, release | Only an order that existed at a removal, or at a change that restricts it | 5 of seeds 1 to 200, on a [real bug](access-and-ownership.md#a-lower-rating) |
| `SafetyChecker` | Only a change that restricts an order, a reduction above 0, or a rating that may be lower. Any of them still permits curtailments for the rest of the run | `MeasurementTest`, if a reading without a reduction curtails |
| `DeviceChanger` | Only a change that restricts the order, in the slots where it has a fill | `FIRMNESS` in 4 of 60 seeds, if an empty change takes 5 kW |
| `MeasurementInjector` | Only the slots in which a reduction rises. `REDUCTION` bounds its size | `FIRMNESS` in 8 of 60, if a reduction covers three slots. `REDUCTION` in 46 of 60, on a [real bug](measured-flow.md#a-new-forecast) |
| `RATING`, `REMOVAL` | No exemption | 3 and 8 of 60, if a forced release cannot leave a negative capacity |
| `FlowAudit`, measured reduction | New: the flow fits a reduction that its market reports as effective. `PendingAudit` bounds the wait | 29 of 60, if parents apply half |
| `TestGrid.moveMarket` | It throws if the move is deferred. Random workloads call `tryMoveMarket`, and the mixed simulation requires a completed move | No test had a deferred move |

Each count is of seeds that have the feature. Without planted faults, the first 350 seeds with device changes and the first 300 with measurements pass.
`audit` takes the size of a reduction from the replayed market: the committed flow that a parent had heard of at a reading is in no event.

## Less coverage

| Test | Verdict |
|---|---|
| `GatewayQueueTest`, 8 tests | Deleted with its class. `CommandQueue` now serves both paths, and `GridClientTest` covers order, overload and timeouts. No unit test replaces the one for a pause after the refused command has expired, or the one for a second result after expiry |
| `GridClientTest`, `MoveDuringStartTest`, `FullDiskCancelTest` | Their assertions stand, but the scripted relay now answers, so the default path no longer ends on direct streams. Run them on both paths |
| `GatewayFailoverTest` | As strict, but it now stops a relay. For `GatewayService`, `GatewayStreamTest` keeps resumption of the feed, and the fault check adds a feed. Its commands lost this test, and the fault check now sends an eighth of the aggregator's on that stream |
| `SequencerTest.proposesFewerEntriesWhileTheNodeIsShortOfCpu` | Weaker, in line with 20 ms rounds: 40% to 60% of the idle count, and formerly 20% to 33%. The interval is now asserted exactly |
| `LossyRecovery` | It skips the substations that the workload adds, and keeps all former candidates. So this fault never selects the parents of a switch |
| Fault check, network changes | New coverage, which asserts little by itself: the history has no ratings or switches, so only the audit checks them, and a run passes if every step is refused. It now requires one confirmed switch after the faults |

## As strict as before, or stricter

| Check | Reason |
|---|---|
| `OrderChecker`, rating | A reduction may leave the power above a lowered rating. With an unchanged rating, the fill before it would have failed. The mixed simulation's `RATING` checks the end state |
| Pinned mixed seeds | The four new features draw from their own sequences, so disabling them keeps each seed's inputs. They were not rerun on the code before their fixes |
| `reliefThatSpansTheUpgradeLeavesThePriceOfTheNetImport` | It is new in this range. It reads both feeders' quotes, where its first form sold through one. It shows the tranche and not the exact load |
| `TradeValueTest` | An expected failure now passes. It asserts that the move completes later, and that only the wide offer defers it |
| `FlowAudit`, `NodeCapacity`, `InstantLimits`, `BaseLoadHistory`, `MoneyAudit`, `NodeModel` | Unchanged without a network change. They follow ratings and switches. In the half hour of a switch, either path may have the feeder's base load. Neither `FlowAudit` nor `NodeModel` checks a measured reduction, or the new path before the confirmation |
| `EventCheck`, `HistoryChecker`, `FaultCheckCommandTest` | Stricter: a second feed and four more checks |
| `GatewayPartitionTest`, `FullDiskCancelTest` | Stricter: exact event sequences, and no direct call while there is no leader. Two tests of the leader search now select direct streams |
| `SequencerTest`, catch-up; `StandbyPolicyTest` | The 100 ms bound stays, without the spare CPU. The test of that figure was deleted with it |
| `RestoredCursorTest`, `LostMoveTest`, `SimulatedCluster`, `RecoveryHoldTest` | Stricter: more refusals, invoices and recoveries |
| `LiveNetworkCheck` | It ignores only the owner, which a scenario cannot state |

## New checks with exemptions

`SWITCH` accepts a blocked switch if any market on the old path has a pending change, and sets a limit of zero on a feeder whose flow is netted. The manual states both waits.
The second does not verify that the market above nets in the opposite direction; it was used once in 2,000 seeds.
`RATING` accepts any excess where a node above has a negative opposite capacity; the narrower form accepts only that deficit.

## Second reading of the narrower checks

Another model read the changes to tests and checks in 20d64258, 369c8f92, 20fbf059, c7ff72f8, 294d8a0f, 2ffd1a82, e74cd9b0, 23d3c8fe and bab40765. The verdicts come from reading, except where a run is stated.

| Check | Finding | Now |
|---|---|---|
| The mixed simulation's completed move | **It could not fail.** The count existed only once a move had completed, and the test read only the counts that existed. Switches, added feeders, retirements and device changes had the same gap | The test names each count |
| `PendingAudit`, reductions | **A live meter defeated it.** Any change restarted the wait, also a fall, so a reduction that never took effect passed. `FlowAudit` applies only effective ones | Only a new highest reduction or a new slot restarts it. At a clock speed above 30, slots still end within the 60 s |
| `REDUCTION` | **Too wide.** It skipped every node that had been in a switch, the feeder and the common ancestors too, and hid a [wrong answer](measured-flow.md#a-feeder-in-a-switch) | See there |
| `SupplyAuditTest`, moves | **One case was lost:** a move after the trade must explain no deficit | Restored (run) |
| `RATING`, `REMOVAL`, `DeviceChanger`, `OrderChecker`, `SafetyChecker`, the cause `MEASUREMENT` | Stricter: each exemption is gone, or needs a restrictive change | |
| `MEASUREMENT` | As strict. It judges staleness by the shard's clock, as the product does | |
| `SupplyAudit` | Stricter for measurements, ratings, device changes and added feeders | |
| `FlowAudit`, reductions | New. It trusts the market for the size, which `REDUCTION` bounds only in the simulation | |
| `NetworkInjector`, `MoneyPropertiesTest`, `SupplyCostPropertiesTest` | Stricter: no exemption and no wait for an added feeder, and a tolerance only for completed moves | |
| `tryMoveMarket` in three other random workloads | As before: they can lose a deferred move | |
| `FeederSwitchTest` | Stricter. The former expected failure runs for four moved markets, and requires final slots | |
| `reenrolledSellerRepaysItsPremium` | A direct case with the same assertions replaces the pinned seed. It was not rerun without its fix | |
| Fault check, final switch | New, and it fails by a timeout. It runs after the faults, so no particular step must meet a leader's failure; `SwitchApiTest` kills one leader in each switch | |
| Fault check, gateway stream | Stricter: its commands enter the same history, and an unexpected outcome ends the run. Relays keep three quarters of their share | |
