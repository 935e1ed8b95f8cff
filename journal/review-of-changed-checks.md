# Review of the changed checks

A model that had written none of them read every change to an existing test, fixture or checker from `55f484b` to `9005fb4f`, and the older
changes that had followed a failure. It wrote the repairs. A verdict that names no run comes from reading alone.

The simulation figures are of `b7274ede`. All 14,000 seeds passed: 1 to 1,000 of each profile, and up to 6,000 of `TIGHT` and `OVERLOAD`.
"Without it" means seeds 1 to 300 of each profile with that one exemption removed.

## Changes since `55f484b`

| Check | Change | Verdict | Repair |
|---|---|---|---|
| `UpgradeTest`, cursor | Accepted any higher cursor | Weaker | It must equal the last event's sequence and time. A planted wrong time fails |
| `TestGrid.submit` | Retries a deferred command for 20 ticks | Weaker: it hid a deferral without a cause | A deferral needs several shards and a conflicting queued order of the home. A planted lock of the whole feeder fails 10 of 300 seeds |
| `RandomWorkload` | Drops a deferred command | It drops 806 of 1.4 million commands. The existing profiles draw the same numbers | The same check of each deferral |
| `SupplyAuditTest` | Counted only `SUPPLY_COST` in three tests | Weaker | They also expect exact counts of `DEVICE_PAYMENTS` and of all violations, on planted underpayments |
| `MoneyPropertiesTest` | Any home may gain 0.1p | Weaker than needed. The old bound fails at seed 973, by 0.03p | Only a home whose neighbour released in that step, and so may have lost that amount |
| `MultiDaySimulation` | Seed 4 no longer reached the demand cap | The test was wrong: the highest demand is 95% of the cap, even in 12 days | At most one of the four seeds may add up to five inflated orders at its end. With the cap disabled, no seed is capped |
| `ProgressChecker`, negative capacity | Counts in the size of a turn, and a turn of 0 W waives progress | **Weaker.** Only `TIGHT` seed 148 ends with a waiver. No single curtailment is safe there, but an excess of 2 kW stays | `SafeTurns` shows from schedules and settings that one excess has no safe turn, which needs two shards. Only that excess, the changes that wait for it and the trades of its slot are waived. `ProgressCheckerTest` fails with the old waiver |
| `ProgressChecker`, turn sizes | Longer timeouts for an ancestor's turn, for fills that depend on relief, and for an observed step | Weaker. The observed step comes from the engine itself. No seed fails without any one of them | All three are removed. Each excess has the timeout of its own largest safe turn, by the formula of `55f484b` |
| `ProgressChecker`, minimum power | The order's own minimum replaces the tree's sum. An order that cannot reach it is exempt | Stricter on the whole, and equal for a minimum of 0. No seed fails without the exemption for a pending release | None |
| `ProgressChecker`, delivered prices | An order may wait if an ended opposite fill sets its price | Follows the [new rule](bugs/bug-27-ended-fill-floor.md). 6 seeds fail without it | None |
| `ProgressChecker`, parts of a fill | That price is the best tranche of the fill, if whole Wh of two published tranches give exactly its amount | Follows the documented rule. The mean price gave [five false alarms](bugs/bug-idle-headroom.md). Its author wrote this row | None |
| `ProgressChecker`, cut-off probe | Skipped below an overload | Follows the [new rule](bugs/bug-03-buy-below-overload.md). `checkCoveredOverloads` rejects a false overload | None |
| `NodeModel`, `LimitCheck`, `Capacities`, `FlowAudit`, `NodeCapacity` | No fill may add to an overload by base load. The audit counts margins | Stricter | None |
| `SupplyAudit`, `RentPayments` | Price the slots that were skipped, and check devices' payments | Stricter. The 1% now includes those slots' cost | None |
| `ReferencePolicy`, `ReferenceFeeder`, `InstantLimits` | Model new rules | As strict: no tolerance was added | None |
| `ReliefTest` | No gain replaces one gain. The tests of suspension went with that feature | Stricter | None |
| `ScarceFeeder` | Runs price rounds after each command | A changed workload, with reason: a real shard ticks between gates. Without it only the new `replacingAnOrderInEverySlotLosesNoEnergy` fails in `StrategyTest` | None |
| `SupplyDepthTest` | The supplier gets the cost, and the excess is spread | As strict: 3 kWh fit the cheap tranche | None |
| `ShardServicesTest` | Skips one empty quote batch | As strict: the next must hold a newer difference | None |
| `FleetCommandTest` | Waits up to 3 s for a fill | Weaker, by a [recorded cost](bugs/bug-17-republished-tranche.md) | None |
| `BenchChecksTest` | Plants its fault in fewer cancels | As strict | None |
| `MaintenanceTest`, `LostMoveTest`, `StallDetectorTest`, both `RecoveryTest`s, `AuditTest`, `HistoryCheckerTest`, `HttpApiTest` | More cases, or the same on new interfaces | As strict or stricter | None |
| The fault check's workloads | Optional additions | As strict: they draw no random number when off | None |
| `write_upgrade_fixture.py` | Optional overloads, and the late orders two hours earlier | As strict | None |
| `StoredShard`, `MoveAudit` | After a lost departure, limits, supply and message sources were checked only from 72 hours later | Weaker | The exemption is removed |
| `history_damage_spreads.py`, a reproduction outside the repository | Repeats load and restart until both peers copy a snapshot | Stricter: no undamaged node may report damage. It repeats only a precondition | None |
| `now_cursor_loses_events.py`, likewise | Accepts 503 during the fault | Stricter: a 503 issues no cursor, and a 410 or a repeated event now fails | None |
| `gateway_now_cursor_loses_events.py`, likewise | Accepted `OUT_OF_RANGE` for the cursor `incomplete` | Weaker on resuming | A gateway issues no such cursor, and both original scripts pass |

## The repairs and later changes

A second model, which had written none of these, read them at `a2bf5157`. It planted no faults, so each verdict comes from reading alone.

| Check | Change | Verdict | Repair |
|---|---|---|---|
| `MultiDaySimulation`, `FaultSimulationTest` | Every run reaches the demand cap (`da0fb347`) | Accepted by a third reader | None |
| `MoneyPropertiesTest.hasNeighbourReleased` | A gain of 0.1p needs a neighbour's release in that step | Stricter than the general allowance, but weaker than the first bound: it does not check that the neighbour lost anything | A home may gain only what a neighbour's release paid above its value, up to 0.1p each, and may lose only that in its own. A planted 0.09p on each larger trade fails this check in 46 of 200 seeds, and the old one in 9 |
| `MoneyPropertiesTest`, supplier | Checked in every step, at a slot's end and at a republication | Stricter | None |
| `SlotTrades` | A new check of each home, which allows a spread at a command and, with several shards, after 3 s | Adds coverage, with two gaps. The allowed spread is computed from the amount charged, so no overcharge of such a trade can fail. A relief price only needs an opposite fill that matches it | A spread is bounded by the documented amount at a command, and by the slice's worst price after a timeout. Relief needs an offer's limit price within the cap, and zero net energy. Of 200 seeds, a doubled allowance fails 22, relief £100/MWh dearer 98, and £20/MWh after a timeout 1; the old check failed none. It also found a [wrong relief price](bugs/bug-slice-price-leaks.md) |
| `ChangeSender` | Dates a call when the client subscribes to its body, not 0.5 s later | Stricter. An earlier time orders more pairs, so a delayed write can cause a false alarm but hides nothing | None |
| `ReleasedResponses` | Derives each difference from the new events | Stricter than before. For an order that traded since the upgrade, it compares the totals of the schedule and of the open statement lines, but not their times. Its retry would accept a response that is wrong only briefly | None |
| `TestGrid.canConflictWithLock` | A deferral needs several shards and a conflicting queued order of the home | Stricter than the plain retry. It does not check that a lock exists, so it accepts a needless deferral of such a command for 20 ticks | None |
| `FleetCommandTest` | Repeats the first run until it has a fill | **Weaker.** A first run that omits all its fills now passes if a resumed one writes them. The race behind the one failure was inferred, not reproduced. Only the test's timeout ended the loop | The race reproduced in 1 of 8 runs: all 321 orders were queued, the settlement was empty too, and the first fill came within 58 ms. The test now sends the earliest rows, awaits a fill in the cluster, and checks a single run strictly. A planted omission of the run's own fills fails |
| `OlderScenarioTest` | Waits until no forecast is pending, and checks the load's result | Stricter: a pending forecast showed the higher load, which hid an overwrite | None |
| `ScriptedCluster` | Finds a repeated decision by device, sequence and `DecodedEvent.isDecisionOf` | As strict. The fake shares that method with the product, so it cannot reveal a fault in it | None |
| `HttpApiTest` | Sums `energyKwh` under `changes` only | As strict: `requestedTerms` are no trades | None |
| `ReferenceFeeder` | Keeps each Wh's price, and releases those beyond a new limit | As strict: it adds no tolerance, and judges each Wh instead of the mean | None |
| `LostMoveTest` | Tests of the repair replace two that awaited a report | Stricter: one owner, the orders, the stream and the audit. The report of a missing market is still checked | None |

## Older changes

| Check | Change | Verdict | Repair |
|---|---|---|---|
| `UpgradeTest` | Ignored totals, schedules, status and filled energy, and accepted any higher sequence | Weaker | `ReleasedResponses` derives each difference from the new events. Seven planted faults fail on both fixtures |
| `CHANGE_ORDER` | Ordered calls from 1 s apart, and later under load | Weaker than the promised 0.5 s | A call is dated when its body is read. `ChangeSenderTest` fails on a planted delay. One run with 6 pauses and partitions passed |
| `MaintenanceTest` | Awaited health before it paused a restored cluster | Weaker | The wait is removed. 5 of 5 runs passed |
| `strandedWatts`, and a minimum of 0 in `SplitOrderTest` and `ScarceFeeder` | Excused minimum powers | Already restored | None |
| `ProgressChecker`, sellers | Uses the price below a tranche edge | Right: a sale lowers the load | None |
| `SettingReader` | Omits base load while a change is pending | Right: the market then shows the wider forecast | None |
| `LossyRecovery` | Adds lost feeders again | Right: the manual requires it | None |
| `Backlog` | No fault starts before all commands are answered | Stricter on hangs. Only compound faults meet a backlog | None |
| `FlowMerger` | Stops when an entry needs one after a backup's end | Right: no later state is known | None |
| `bench` | Reports a standby's lag separately, and allows 30 s for its set-up | Neither checks correctness | None |
| Tests that need outside files or Chromium | Skip without them | Unchanged | None |
