# Review of the checks that changed in 0.4.0

Two models that wrote none of the changes compared every existing test, checker and page of the manual: the first from `adb5f1cb` to `c8ceac22`, and the second from there to `3bf46d38`.
A verdict that names no run comes from reading. Promises and known bugs have the numbers of the round's frozen lists.

## Looser than their cause, and narrowed

All of these pass. With the first five, 3,500 fresh mixed seeds passed too: 2,000 from 52,000,000 with `TRANCHES,REPUBLICATIONS,SELLS,RELIEF,RECOVERIES`, and 1,500 from 53,000,000 with `MEASUREMENTS,SWITCHES,DERATINGS,PART_SLOTS,MINIMUM_POWERS`.
An earlier sweep failed `REDUCTION` in seed 51,000,281, also with the former checks: a switch erased its old path's reduction. That is fixed.

| Check | It allowed | Now |
|---|---|---|
| `CURTAILMENT_ORDER` | Any order of levels for a minimum power above a capacity. On 0.3.0 that **hides seed 3,014,891, a real bug** (run) | Only under an ancestor's limit, and if the lower level was cut too. On 0.3.0 that seed fails, and the false alarm of 2,503,262 passes (run) |
| `CURTAILMENT_SCOPE` | A fill after the change to be curtailed, also under its own feeder's limit | Only under an ancestor's, of which the feeder hears later |
| `REDUCTION` | The base load below an outage in every later slot, once a feeder had been in a switch | Only in the slots that a meter's window shares with the switch |
| `SOLVENCY`, recovery | The energy of a sale that was open in a recovery, for the rest of the run | Until the next exact period |
| `SOLVENCY`, rebate | Any rebate within 1 s of a publication to count to the previous period | Only that of an order which had filled the slot before |
| `MEASUREMENT` | An ignored measurement to change a reduction by any amount, if its input closed a slot | It must equal the one that was stated for the next slot. 2,500 seeds from 54,000,000 with `MEASUREMENTS,DERATINGS,CLOCK_SKEW,SELLS` pass |
| `LoneTradePropertiesTest` | Six of its 30 seeds got another workload | They run with both |
| `OperatorApiTest` | A measured overload to show only on the node that was asked first | The other node must list it again |
| `ProgressChecker`, holdback | Any order or release to wait once a feeder had sold 55%, up to the gate | The holdback of that level at that lead time |
| `RENT`, new curve | Any fall of the rent in a slot with a new curve and a premium | Only after a charge has reached its decision's maximum |
| `TickWorkTest.newPriceReaches...` | 3,000 messages in a tick, and heartbeats that passed for the price | 2,000 (measured: 1,885), and every quote must have the price |
| `SlowLeaderDetectorTest` | No test of a growing lag or of slow entries | Both are restored, with their bound of 1 s |

## Accepted

| Checks | Why |
|---|---|
| `RENT`, recovery | The manual gives the operator the loss on that energy. The allowance needs a fall of the rent during the recovery, and ends when the network is idle |
| `REDUCTION`: an outage in the lookahead, and a departed feeder's offset | Each is bounded by that base load, and lasts as long as a meter may lag |
| `REDUCTION`, a revision below an outage | Without it 48 of 1,500 seeds fail (run). In the one that was traced, a retirement follows the measurement, and the engine is right |
| `areSlowTrades` | A rebate has no power, so it undoes no trade |
| `TradeValueTest`, 6,000 to 7,001 Wh | The move no longer waits, and rounds by 1 Wh. The range that the test describes holds 7,004, and the spread is checked |
| Rebates in `OrderChecker`, `SlotTrades` and `check_run.py`; the amounts in the tests of supply | A new rule. Solvency and wash trades count rebates, and the amounts are those of one shard |
| `IdleChecker`: ancestors' holdback, and room for a minimum power | The first follows the rule. The second covers a band of 100 W before the gate |
| `DivergenceDetectorTest`, `DivergedLeaderTest`, `OlderStateTest`, `SegmentTailTest`, `StandbyTest` | They follow the new replay. A copy votes less than before, and the former expected failure asserts more |
| `RecoveryConfirmationTest`, `CurveMemoryExchangeTest`, `PendingUpgradeTest`, `InterruptedLoadTest`, `LostMoveEventsTest`, the dashboard's tests | Each asserts its new rule or text exactly. The split of `LostMoveTest` lost no line |
| `FaultCheckCommandTest`, invoices | Its one power loss closed no slot on a fast machine, so the check had nothing to assert. Eight partitions last over a slot, and the assertion is the same |
| `fault-check` waits for final slots before it reads the settlement | As strict. It compares the same slots exactly, whose amounts are promised only once final (M5, M11). A slot that is not final within five minutes fails the run |
| `DeviceArchiveTest`, a ratio of CPU times | A count would need a counter in the engine. It takes one thread's CPU time, about 200 ms on each side. Five runs gave 1.2 to 1.3, against a bound of 15 (run) |
| `RecoveryTest`, a cancel's totals | The expected failure became a test of the exact amounts, since [no fix exists](#arguments-that-no-fix-exists) |
| The other removed expected failures | Each keeps its assertions or gains some. That of `RevisedOrderRationingTest` came back when its fix was undone |
| The tests of backoff, starvation, probes, saturation, rounds, pacing, standbys and snapshots | They pin changed policies. Those of the late relay and the wait after a stall went with their code |
| `TransferBenefitTest`, `BackgroundRunnerTest`, one test of `GatewayPartitionTest`, seed 1,055,314 | Their code is gone, or `CutOffClientTest` and `ConcurrentDivisionTest` replace them |
| `EventAudit.acceptLostCopies` | It waives only the start of a sequence, for feeders that a recovery repairs |
| `OrderAudit`, `TermsCheck`, `WithdrawnOrders`, `SupplyCostPropertiesTest`, `FlowMerger`, `SupplyAudit`, `SwitchInjector`, `GrantWaitTest` | Stricter |

## Accepted, with a blind spot

- No test needs a transfer to restart a rebate claim's timeout. The former one took 150 s of rounds, which now take one. With that line deleted, `RebateTest` and 24 further timings give the same amounts (run).
- The second property of `LoneTradePropertiesTest` has no upper bound if the tree crosses an edge. `RebateTest` has the expected failure.
- `CURTAILMENT_ORDER` is judged only 4 to 30 times in 1,500 seeds. `FEEDER_CURTAILMENT_ORDER`, which covers one feeder, is judged thousands of times.
- `FaultCheckCommandTest` requires `INVOICE` only under partitions. Its run with a power loss may close no slot.
- `ProgressChecker` does not judge a limit order in the running slot against opposite fills of a device that got a rebate there.
- `OrderAudit` bounds the rebate of delivered energy only by the benchmark's range of prices.
- `fault-check`'s gateway client leaves a silent node after 750 ms. Its failover times do not hold for a client that still waits 2 s.
- `report_time_use.py` ends a herd at five normal intervals, so a later relapse does not count.

## The testers' history check

It is outside the repository. Its new faults and wrong clocks are additions, and its heaps are smaller.

| Change | Verdict |
|---|---|
| `levels` skips power that the same event fills again; `completion` knows a new kind of partition | Follow the rules |
| `orders` and `terms` leave out delivered energy outside the window | Follows the rule. Its rounding grows by 1 Wh with each event |
| `quotes`: a partial release lowers the mean price of the rest | Right, since the dearest energy goes first |
| `orders` accepts a rebate of any size, and `quotes` then takes the slot's lowest price as paid | **Looser than its cause.** Only a home with no net flow is bounded. The tree check's twins compare exact amounts |
| `kept_fills` excuses a lower advance share, after a recovery always | Looser than its cause after a recovery, where it could read the parameter |

## The manual

| Promise | Verdict |
|---|---|
| R8: grants and curtailments are not deferred | Promised again. A change of most slots in hundreds of markets is a known issue |
| A3: an election after 700 ms | Promised again. An overloaded follower's longer wait is a known issue |
| A9: cancels always pass | Promised again, and kept |
| M9, M10: who pays for withdrawn or unbought relief | Promised again, and kept: a maximum only lowers what an order pays. As at the freeze, `unfunded_premium_gbp` omits the loss on unreversed energy, which the supply spread pays |
| D9: a standby executes again on spare CPU | Kept. It has no deadline, and the wait is now up to 15 minutes |
| E10: `explain` names the change behind each curtailment | Had become "only while the market keeps its record". Restored, with a known issue |
| K17: `audit` finds a violation of limits | Had excepted a market whose creation a recovery lost. Restored, with a known issue |
| L12, K6, R11, M14, R17 | The new wording equals the frozen list's, with O16 and O17 |

## Arguments that no fix exists

| Argument | Verdict |
|---|---|
| [A named quote must fit its shard's share](supply-rebates.md#a-named-quote-cannot-have-the-trees-depth) | Sound, since no trade may wait. R6 allows the refusal |
| [A tranche is sold twice after a publication](bugs/bug-trade-before-the-answer-to-new-curves.md) | **No proof.** It shows that no price is exact in both runs. A shard could take the dearest price until the first round, and rebate the rest. M4 does not cover the case, so it breaks no promise. `TradeValueTest` has its expected failure again |
| [A diverged leader answers](bugs/bug-12-diverged-leader.md#why-a-diverged-leader-can-answer) | It shows that each fix costs latency, not that none exists. It stays a known issue |
| [A cancel's totals count revived fills](bugs/bug-cancel-waits-behind-amendment.md#a-cancels-totals) | Sound: A9 forbids the wait, and E12 the omission |
| [An old meter that lags hides load on a switch's new path](bugs/bug-switch-counts-feeder-twice.md) | Sound: the readings equal those of a real switch |
| [A late limit without a key](bugs/bug-late-keyless-limit.md) | No node can tell it from a new one. But requiring a key would fix it, and break every client that sends none |

`release_priced_outside_quote` reads only the cancel's decision, and still fails. The amount may end within 10 s, so a copy that sums the events of 5 s is right for the cancel. That passes, and fails on `adb5f1cb`.

## Checks that were loosened before 0.4.0

| Bug | State |
|---|---|
| K88, three seeds blamed on the checks | Closed. Each is [traced and its check repaired](bugs/bug-supplier-check-missed-the-previous-curve.md) |
| K89, checks widened after failing seeds | Each widening follows a rule, by [earlier](review-of-peak-checks.md) [reviews](review-of-operator-checks.md) or this one. **Not restored:** one restrictive change lets `SafetyChecker` accept all later curtailments. Only the mixed simulation's `FIRMNESS` judges them by slot |
| K90, the tolerances of `audit` | **Not restored.** All five remain. Only the half hour after a recovery is checked now |
| K91, `bench`'s charges | Closed. A charge needs the maximum that a decision has stated |
| K92, four loosened checks | The surplus and `INVOICE` are restored. **Not restored:** 97.5% and 92% of the maximum flow, where 95% was the first guess, and the cheapest round of `TradeStreamCostTest`. Both tests were new, and guard no promise |
| K93, tests that raced | As strict. Each change waits for a precondition or for the documented cache, and keeps its assertions. `StandbyTest`'s case without catch-up tests the standby's own snapshot, and the others keep it |
