# Second reading of the checks that changed with the operator's features

A model that wrote none of these changes read `git diff 3d99f717 e0c588ca` for the tests, the fixtures, the audit and the fault check.
The verdicts come from reading, except where a run is stated. Files that only gain tests or follow a signature are omitted.
No fault test's limit or seed changed. None of the narrower forms has been committed.

## Wider than their cause

| Check | What it excuses | Narrower form |
|---|---|---|
| `SupplyAudit`, device change | Any change counts as a removal, also a higher rating or a repeated value. All relief that is then open in the tree may lose its buyer | Only a lower rating, a higher minimum power or another owner; best, only if that input releases a fill |
| `SupplyAudit`, measurement or network change | One of them, even a stale measurement or a higher rating, gives every slot of the tree a capacity change, including earlier slots. Relief that is sold while a shard is unsynchronized may then go unfunded | A measurement that sets a reduction, for the slots that it reduces. A lower rating or a switch, for the slots from then on |
| `OrderChecker`, release | After one change, every release of that device has a cause, for ever and for later orders too | Only orders that were live at a restrictive change |
| `SafetyChecker` | Any device change, measurement or network change permits curtailments in all trees for the rest of the run, as a limit already did | Only a restrictive change, or a measurement that raises a reduction |
| Mixed simulation, `DeviceChanger` | Any change relaxes `REFUND` for the device's orders, and `FIRMNESS` and `RENT` for their slots | Only a restrictive change (run) |
| Mixed simulation, `MeasurementInjector` | Any measurement turns off `FIRMNESS` in all slots, and `RENT` until the network is idle. The size of a reduction comes from the market | Only a fresh measurement that is the latest (run), and only in the slots that it reduces |
| Mixed simulation, added feeder | `SOLVENCY` and `SUPPLIER` stop in all slots until the next exact publication, and the final cost is never checked, also on one shard | Only on several shards (run). Better, bound the deficit by the new feeder's share of the depth |
| `TestGrid.moveMarket` | A deferred move is dropped, and only `TradeValueTest` reads the result. Another test can pass without its move | Throw, and give the random workloads a `tryMoveMarket` with a count of completed moves |

The three forms marked "run" were applied together to seeds 900,001 to 902,000, and no further seed failed.

With no exemption for an added feeder, those seeds add 231 feeders, and 900,519 and 901,299 fail `SOLVENCY`. In the second, the supplier's account and the spread
are 1.6 pence short after a release, and the release margin holds that amount. So the exemption is needed on several shards. It matches the documented promise, but the
case is [not impossible to fix](supply-position.md#a-tranche-that-is-sold-twice).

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
