# Second reading of the checks that changed with the work on the peak

A model that wrote none of these changes read the tests, fault checks and audit rules up to `13ea9bc3`, apart from those in
[the previous review](review-of-operator-checks.md). The verdicts come from reading, except where a run is stated. Files that only gain tests or follow a signature are omitted.
No fault test's limit or timing changed.

## A shard under load

| Finding | Evidence | Now |
|---|---|---|
| **A republication reached quotes late.** A parent deferred new supply curves until each feeder's turn, although the manual says that quotes follow in every tick interval | 2 to 5 ticks, by the phase, against 1 on a quiet shard (run) | New curves are never deferred, and take 1 tick. `DeferredWorkTest` failed in all four phases without that. Its cost under load was not measured |
| **The mixed simulation gave all shards one level, which never fell to quiet.** It had no busy parent of a quiet shard, no move between levels, and no end of a deferral | | `UNEVEN_LOAD` changes each shard's level at random. `UnevenLoadTest` runs 20 seeds. No seed draws it, so pinned seeds keep their inputs |
| Less energy is booked, and the new cases of `SustainedLoadTest` require 97.5% where the quiet ones require 98% | On one and three shards, 98.6 and 98.7% fall to 98.0 and 98.1%. In a herd, 94.4 and 94.0% fall to 92.7 and 92.1%, against an unchanged limit of 92% (run) | Open. It is the [price of the deferral](tick-cost.md). The quiet cases are unchanged |
| Two promises are narrower. A parent rebalanced at the next tick where demand was unmet or the gate near, and otherwise within 40 s. A quote followed every signal at the next tick | Under load these take up to a second, 150 s, and a second for a routine signal | Open. [Market rules](../docs/market-rules.md#timing) states the new times |
| **No check under faults on real processes reaches the mode.** It needs 100 feeders on a shard, and `fault-check` has at most 40 in all | `FaultSimulationTest` and `DeterminismPropertiesTest` never defer either. The mixed simulation does, and compares restored replicas | Open, and listed as not covered |
| No sequencer test has a saturated node | `RoundClockTest` asserts the 40 ms, and `SaturationDetectorTest` the thresholds | Open |

Seeds 7,400,001 to 7,405,000 ran with `BUSY_SHARDS` and `UNEVEN_LOAD`, on `640f312d` with the first fix. Only 7,402,681 failed: after a lower device rating, an order did not book again (`PROGRESS`).
It also failed without either feature, and it passes at `639cf17b`.

## Weaker in some respect

| Check | Change | Verdict |
|---|---|---|
| `SALES_RESTRICTED` | Trades of an input that confirms a change of a metered feeder are checked against its earlier reduction | Accepted. It lasts one input, and a lower forecast raises a reduction only once it is confirmed |
| `REDUCTION` | It also counts the fills of a feeder that has left the node | Accepted. Only nodes of the old path count them, and only as long as a lagging meter may show them |
| `REDUCTION`, in a switch | Its tolerance has the larger of the feeder's forecast now and at the start of the switch | Accepted. A later forecast moves no power, and the tolerance ends with the meter's lag |
| `SwitchInjector` | It applies the clock before it lists the due transfers | Accepted. A leader's entry does the same |
| `TradeStreamCostTest`, which is new | It takes the cheapest round, and not the mean | It bounds what every batch allocates, and cannot see an allocation in only some rounds |
| The standby | It defers up to 6,000 entries or 15 s of CPU time, and formerly 1,000 entries | The manual states it. `StandbyTest` covers the copy by cost, and no test the time of so long a replay |

## As strict as before, or stricter

| Check | Reason |
|---|---|
| `PlantedFault.HISTORY_DROPPED_FROM_SNAPSHOT` | It zeroes the same eight columns in their new table, and none of the others. It is still caught (run) |
| `tools/plant_faults.py` | The same two bugs, matched to the present sources. They were not rerun here |
| `CommandAllocationTest` | Stricter: the same bound, with an advancing clock, and a second case in the running slot beside a part-slot fill |
| `SupplyAuditTest` | Stricter: an added feeder explains no deficit, and the four former cases apply to a move |
| Pinned seed 204 of `ReliefFundingPropertiesTest` | Its replacement in `InterruptedReliefTest` fails if a repayment again requires that the device is still removed, and the case without a new enrolment then passes (run) |
| `SequencerTest`, `RoundClockTest`, `RelayServiceTest` | The former assertions stand. New tests cover early and held rounds, on virtual time in the sequencer |
| `SlowLeaderDetectorTest`, `StandbyTest`, `TickCostTest` | The same assertions, and further cases |
| `BenchChecksTest`, derating | The same violation, from a result that has passed through JSON |
| `MessageCodecTest` | Stricter: it parses the hand-encoded response with the generated classes, and also decodes a complete quote |
| `FreedHeadroomTest`, `InterruptedTradesUpgradeTest`, `shortOrderLeavesTheGrantToItsClaim` | Expected failures now pass. The first two assert more |
| Pinned mixed seeds | `BUSY_SHARDS` has its own sequence, and the earlier seeds disable it |
| `CAUSE`, `LiveOrderChecker`, `AccessCheck`, `CauseCheck` | New or wider in scope. `AccessTraffic` has its own random sequence |
