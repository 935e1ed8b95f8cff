# Review of the checks that changed in 0.4.0

A reader who wrote none of them compared every existing test, checker and page of the manual at `adb5f1cb` with `c8ceac22`. Promises have the numbers of the round's frozen list.

## Looser than their cause, and narrowed

All of these pass after the narrowing.

| Check | It allowed | Now |
|---|---|---|
| `ProgressChecker`, holdback | Any order or release to wait once a feeder had sold 55%, up to the gate | The holdback of that level at that lead time |
| `MoneyChecker`, `RENT` | Any fall of the rent in a slot with a new curve and a premium | Only after a charge has reached its decision's maximum |
| `TickWorkTest.newPriceReaches...` | 3,000 messages in a tick, and heartbeats that passed for the price | 2,000 (measured: 1,885), and every quote must have the price |
| `SlowLeaderDetectorTest` | No test of a growing lag or of slow entries, although A3 and the rule remain | Both are restored, with their bound of 1 s |

## Accepted

| Checks | Why |
|---|---|
| Rebates in `OrderChecker`, `MoneyChecker`, `SlotTrades`, `OrderAudit`, `check_run.py`; the amounts in the tests of supply | A new rule. The checks of solvency and wash trades count rebates, and the amounts are now those of one shard |
| `TradeValueTest`, 6,000 to 7,000 Wh | The move no longer waits. The test gained a check of the spread |
| `IdleChecker`: ancestors' holdback, and room for a minimum power | The first follows the rule. The second covers a band of 100 W before the gate |
| `NodeLedger`, `OpenSwitchTest`, `NetworkReducerTest`, `UpgradeTest`, `FullDiskTest`, `InterruptedReliefTest`, `QueueDelayTest` | Each asserts its new rule exactly. What stays open has an expected failure |
| `SwitchInjector`, `GrantWaitTest`, `LostMoveTest`, `SupplyAudit`, `SnapshotBufferTest`, the removed `tryMoveMarket` | Stricter |
| The tests of backoff, starvation, probes, saturation, rounds, pacing, standbys and snapshots | They pin changed policies. `LeaderReturnTest` has the refusal that `FailoverTest` lost |
| `TransferBenefitTest`, `BackgroundRunnerTest`, one test of `GatewayPartitionTest`, seed 1,055,314 | Their code is gone, or `CutOffClientTest` and `ConcurrentDivisionTest` replace them |
| `EventAudit.acceptLostCopies` | It waives only the start of a sequence, for feeders that a recovery repairs |

## Accepted, with a blind spot

- `ProgressChecker` does not judge a limit order in the running slot against opposite fills of a device that got a rebate there.
- `OrderAudit` bounds a rebate by the order's loss only if it delivered nothing. Otherwise the bound is the whole price range.
- `fault-check`'s gateway client leaves a silent node after 750 ms, as the manual now says. Its failover times do not hold for a client that still waits 2 s.
- `report_time_use.py` ends a herd at five normal intervals, so a later relapse does not count.

## The manual

It promises less than the frozen list in these places:

| Promise | The manual now says |
|---|---|
| R8: grants and a changed limit's curtailments are not deferred | Each step can wait a second if a change reaches hundreds of markets |
| A9: cancels always pass | After a forced recovery, a command for an order with fills waits for the feeder's parent |
| M9, M10: the order pays the loss on withdrawn relief | The operator pays what new supply adds above the decision's maximum. That maximum was required, and the supplier stays whole |
| D9: a standby executes again on spare CPU | Only after a minute, unless the node is idle or a peer fails |

## The late limit without a key

Its argument is sound: no node can tell the late request from a new one. But it rested on a promise that such a limit is always accepted, which O7 does not make.
Requiring a key would fix it, and break every client that sends none. [Its entry](bugs/bug-late-keyless-limit.md) now says so.

## The reproduction of a cancel that refunded £0.83 of £1.40

The original script reads only the cancel's decision. The required design lets the amount end within 10 s, so a copy that sums the events of 5 s is right for the cancel. It passes now, and fails on `adb5f1cb`.
The copy also summed later events for the amendment, whose named quote must bind the decision itself (R6). It passes with that half restored too.
The amendment is refused as `quote_unfillable`, which the script and R6 allow, so that half shows no price.
