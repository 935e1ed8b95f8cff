# Checking the market's features together

## Problem

Most known issues of 0.2.0 needed two features at once, such as relief with a minimum power, or an outage with netting. The
[fault simulation](deterministic-simulation.md) passed 100,000 seeds on that engine. It checks money with the product's own audit, reads the
markets' capacities and positions for progress, and checks neither level order nor queued orders before the gate.

## Design

`MixedSimulation`, in the package `mixed` of the core's tests, drives the same `TestGrid` and `FaultInjector`. `Check` lists the promises, and `IdleChecker` what may wait.

| Question | Choice | Rejected, without building it |
|---|---|---|
| Whose formulas? | A ledger from the inputs and events, with its own merit order | The fixture's `NodeModel`, which changes with the engine. For a while both read limits of zero at different instants as an outage. Its checks still run too |
| Which features in a seed? | A random subset of 23 | All at once. Nearly every slot would be derated or republished, and so be excluded from the exact checks |
| What ends a seed? | Nothing but an exception or the fixture's checks. Each kind of violation is recorded once | The first violation. Removals failed 13% of seeds and would have hidden rarer kinds |
| When is the supplier's amount known? | Between publications on an idle network | A model of when each shard receives a curve, which is the engine's formula again |
| When is level order due? | After one change to an idle network, for gold. Silver and bronze share a ranking | At all times. A later arrival rightly finds the headroom sold |
| Which recoveries? | Those that lose no fill. A shard without feeders returns to a snapshot | Lost fills, for which the promises do not hold |

## Results

Failing seeds by kind. The workload and the checks changed between the columns, so they compare only roughly.

| Kind | 0.2.0, seeds 1 to 1,000 | 0.3.0, seeds 200,001 to 265,000 |
|---|---|---|
| Limits | 0 | 0 |
| Fills in an outage, or of a removed device | 265 and 119 | 0 |
| A command or removal that is not decided at once | 13 | 0 |
| The supplier's amount, and solvency | 144 and 12 | 1 and 2 |
| A derating that stays pending, or events without an end | 6 and 6 | 1, after a recovery |
| A fill below its minimum power | 2 | 0 |
| Level order, in serving and in curtailing | 14 and 1 | 125 and 2 |
| An order that waits beside headroom | 9 | 109 |

The target for order and progress was 10 in 100,000, and is missed by a factor of 36. [Grants by claims](grants-by-claims.md#what-remains) has the causes of those that were traced.
Seed 182 failed solvency after relief between shards, and has passed since grants were rewritten, which changed its timing.
Seeds 103,337, 104,511, 244,831 and 259,588 failed for money or a derating. They have since been fixed, and `MixedSimulationTest` runs them.

With measurements, switches and changes of the network and of devices, 8 of seeds 900,001 to 944,000 failed on e0c588ca. None failed for limits, level order or progress.
A [second reading](review-of-operator-checks.md) lists what the checks excuse for these features.

| Kind | Seeds | Finding |
|---|---|---|
| `SOLVENCY` | 920,106 | Fixed. [Relief moved the load](supply-position.md#failures) of a shard with all feeders. The new substation and the move, which first had the blame, played no part |
| `SWITCH` | 940,163 | Fixed. [A reservation blocked a curtailment](feeder-switch.md#a-reservation-that-blocks-a-curtailment) |
| `MEASUREMENT` | 900,601, 910,097, 910,471, 913,875 | The check was wrong, and now uses the shard's clock. With a skew of -40 s, a measurement of 100 s ago is 60 s old and still fresh |
| `EXCEPTION` | 905,205, 912,952 | The harness was wrong. A slot boundary defers a due transfer, which the server's driver repeats. The harness now advances the shard's clock first, and still fails on any refusal |

### During the speed work

Each batch of 3,000 fresh seeds ran on the newest commit, with all features.

| Seeds | Commits | Failing seeds |
|---|---|---|
| 1,000,001 to 1,027,000 | ca405a9d to 5d0a8af2 | 21 |
| 1,027,001 to 1,069,000 | 9f1618f1 to 56b76747 | 7 |
| 1,069,001 to 1,111,000 | cccbd277 to d139983a | 13 |

| Kind | Seeds | Finding |
|---|---|---|
| `PENDING_RELEASE` | 6, such as 1,002,963 | Fixed. A feeder slept although its own visit had freed a row that a release awaited. The 44,000 seeds above had none, so it probably came with turns, which end with the report |
| `SALES_RESTRICTED` | 9, such as 1,001,706 | The check was wrong. A lower forecast raises a reduction when it is confirmed, and a turn trades first. Trades of that input are now checked against the earlier reduction |
| `FIRMNESS`, `FIRM_FILLS` | 1,006,317, 1,016,828, 1,017,024, 1,036,793 | Fixed. A change of a device that restricted no order forced an amendment's pending release, or released a curtailment's remainder at the market price |
| `FLOW_WITHIN_LIMITS` | 1,021,262, 1,039,351 | Fixed. Both followed a [transfer on a busy shard](feeder-switch.md) |
| `REDUCTION` | 1,021,784 | Fixed. After a jump across a slot boundary, the ended slot's forecast counted as expected flow for another minute |
| `PENDING_RELEASE` | 1,096,632 | Fixed. The first fix slept if the free power equalled the amount that had been too little, although another release had used that amount since |
| `PROGRESS`, `FIRM_FILLS` | 1,069,097, 1,081,397 | Fixed. The first fix for changes of devices skipped unchanged orders, which left one deferred, and still released a remainder when the device's minimum changed |
| `REDUCTION` | 1,069,603, 1,076,454, 1,081,096 | Fixed. Each had a switch. In the second, the check was wrong |
| `REDUCTION` | 1,097,159, 1,101,329 | [Fixed](measured-flow.md#a-feeder-in-a-switch), with 1,112,738. Each is a reading during a switch |
| `TERMINATION` | 1,070,183, 1,099,094, 1,100,312 | Open. One order fills by 1 to 3 Wh in each 4 s. It is the [geometric convergence](supply-position.md#a-level-that-was-one-round-old) of a small share. Two are without busy shards |
| `PROGRESS`, `PROGRESS_BY_NETTING` | 1,087,282, 1,105,261 | [Fixed](grants-by-claims.md#orders-that-waited-beside-headroom) |
| `SUPPLIER` | 1,020,367 | [Fixed](supply-position.md#a-share-for-a-new-feeder). A fill met a feeder's share in flight |
| `LEVEL_ORDER` | 3 | One is fixed, and two are [open](grants-by-claims.md#what-remains) |
| `PROGRESS` | 1,053,472 | Open. Silver left room for another minimum power and still claimed it. A later fill made that room too small, which wakes no queue. Waking it on each fall of headroom would add scans |
| `SWITCH` | 1,065,169 | The documented wait for the netting direction. The check missed it, because it netted part-slot fills. It now requires that the feeder takes headroom which other whole-slot fills free |

### After those fixes

Later fresh seeds, with all features:

| Seeds | Commit | Failing seeds |
|---|---|---|
| 2,000,001 to 2,006,000 | 65e27336 | 1 |
| 2,020,001 to 2,026,000 | ae7c40cd | 1 |
| 2,200,001 to 2,216,000 | da6905d9 | 4 |
| 2,400,001 to 2,434,000 | 890f0122 | 5 |
| 2,600,001 to 2,614,000 | fad5aa73 | 4 |

Their causes are in [grants](grants-by-claims.md#orders-that-waited-beside-headroom), [supply](supply-position.md#a-share-for-a-new-feeder) and [ownership](access-and-ownership.md#a-lower-rating).
Forcing features into every seed found more. These failures are the checks', and only the first was repaired:

| Kind | Seeds | Finding |
|---|---|---|
| `SWITCH` | 2,012,441, with `SWITCHES,MEASUREMENTS,NETWORK_CHANGES,RECOVERIES,TRANCHES` | A later change that overloads the old path may block a switch, and the check knew only pending versions. It now also accepts a measured reduction that the flow there exceeds |
| `SUPPLIER`, `SOLVENCY` | 2,420,092, and 2,314,450 with `SWITCHES,TRANCHES,NETWORK_CHANGES,RECOVERIES,SELLS` | Over 4 s passed between two fills, so the network counted as idle. The second had the curve from before a publication, which had not reached its feeder |
| `RENT` | 2,405,170 | A recovery prevented a purchase of relief. The check excuses the premium, but not the documented loss on the energy, which was posted after the confirmation |
| `CURTAILMENT_ORDER` | 2,503,262, with `DEVICE_CHANGES,SELLS,MINIMUM_POWERS,AMENDMENTS` | Gold's minimum power exceeded the new capacity, so it lost all, and silver kept its last 197 W. Silver had pledged those, and before the pledge was back, the loss of gold had ended the excess. The engine was right. Excepting such orders from the check would also have hidden seed 3,014,891, so it stays as it is |

### Planted faults

The table has the failing seeds of 300. `PlantedFaultTest` keeps the first three.

| Fault | Check | Seeds |
|---|---|---|
| A parent regrants before the release | `LIMITS` | 110 |
| A trade moves no price | `SOLVENCY` | 65 |
| One posting is 10⁻⁸ pounds too high | `MONEY_IDENTITY` | 298 |
| Limits of zero are no outage | `OUTAGE` | 81 |
| A removal cancels nothing | `REMOVAL` | 41 |
| Pledges on both sides | `DERATING` | 14 |
| Gold is curtailed first | `CURTAILMENT_ORDER` | 5 |
| A home's opposite fill has no price floor | `WASH_TRADE` | 5 |
| A withdrawn bid pays no premium | `RENT` | 4 of 1,500 |

### 100,000 seeds on one commit

Seeds 3,000,000 to 3,099,999 ran on `4b49c89b`, which has the final market rules. Twelve failed, and none on limits or deratings. **None was traced,** so some may be faults of the checks.

| Check | Seeds |
|---|---|
| `SOLVENCY` | 3012913 |
| `CURTAILMENT_ORDER` | 3014891 |
| `LEVEL_ORDER` | 3006830, 3026146, 3082119, 3084511, 3087235, 3092330 |
| `PROGRESS` | 3015701, 3026664 |
| `TERMINATION`, with fills of 4 W | 3001207, 3080645 |

### The rules of version 5

| Seeds | Commit | Added features | Failing seeds |
|---|---|---|---|
| 8,000,001 to 8,026,500 | adb5f1cb | | 11 |
| 8,500,001 to 8,507,500 | f89d0c5f, before its rebase | `SELLS,PART_SLOTS,DERATINGS,MINIMUM_POWERS,OVERLOADS` | 2 |
| 8,600,001 to 8,622,000 | f89d0c5f | | 7 |

The first row's failures of deratings, curtailment order, level order and order terms have their files in `bugs/`. The last two rows have none of limits, deratings, termination or curtailment order. These were open at f89d0c5f:

| Check | Seeds | Finding |
|---|---|---|
| `WASH_TRADE` | 8,606,009 | A cancelled order with no net flow got a rebate |
| `SOLVENCY`, `SUPPLIER` | 8,614,746 | Not traced |
| `RENT` | 8,500,369 | Not traced |
| `REDUCTION` | 8,602,512, 8,610,419, 8,620,359 | The check was wrong. In the first and the third, the next slot's outage was inside the meter's lookahead of 10 s. In the second, a feeder had left an outage by a switch within the last minute |
| `LEVEL_ORDER` | 8,605,898 | Probably a pending release on another feeder took the headroom that was left for gold |
| `PROGRESS` | 8,602,093 | [Fixed](bugs/bug-order-waited-for-a-rejected-slot.md) |
| `CAUSE` | 8,501,524 | A curtailment after outages of feeders names `base_load_below`, although no forecast has changed |

Later failures were all traced. The third column has the features that were added to every seed.

| Check | Seeds | Added features | Finding |
|---|---|---|---|
| `FEEDER_CURTAILMENT_ORDER` | 11,100,166, 11,101,107, 11,101,838 | `SELLS,PART_SLOTS,DERATINGS,MEASUREMENTS`, without message faults and recoveries | [Fixed](bugs/bug-gold-curtailed-in-a-brief-stall.md) |
| `TERMINATION` | 11,201,092 | The same four | [Fixed](bugs/bug-curtailed-order-refilled-for-ever.md) |
| `REDUCTION` | 11,202,640 | The same four | The check was wrong. A feeder that had left had exported within the last minute, before a buy offset that |
| `REDUCTION` | 12,101,595 | | The check was wrong. An abandoned switch may have connected a feeder outside its parent's outage |
| `CURTAILMENT_ORDER` | 12,201,563 | | The check was wrong, as in 2,503,262. It now skips an order whose minimum power exceeds a capacity. `FEEDER_CURTAILMENT_ORDER` still covers those orders |
| `TERMINATION` | 12,301,628 | | Opposite trades advanced by 15 W, which the check counts apart. It took a rebate for the undoing of a trade |
| `FEEDER_CURTAILMENT_ORDER` | 13,001,861 | The same four | [Fixed](bugs/bug-gold-made-room-beside-silver.md) |
| `CURTAILMENT_SCOPE` | 13,300,817 | | The check was wrong. An order booked the limit's slot before its feeder had heard of the limit |
| `PROGRESS` | 11,801,587 | `MINIMUM_POWERS,SELLS,DERATINGS,SWITCHES` | [Fixed](bugs/bug-gold-minimum-lost-its-offset.md). That fix had caused it |
| `FLOW_WITHIN_LIMITS` | 14,201,849 | | [Fixed](bugs/bug-switch-hid-a-pledge.md) |
| `SWITCH` | 43,000,530 | `TRANCHES,LIMIT_PRICES,SELLS,MOVES` | [Fixed](bugs/bug-outage-curtailed-a-switched-feeder-by-one-watt.md) |
| `CAUSE` | 14,102,118, 43,001,379, 43,002,655 | Those four, for the last two | [Fixed](bugs/bug-cause-named-an-unchanged-forecast.md) |
| `MEASUREMENT` | 14,000,865 | | The check was wrong. The input of a stale measurement closed the slot whose revised forecast had caused the reduction |
| `FIRM_FILLS` | 14,503,126 | | [Fixed](bugs/bug-device-change-added-disjoint-fills.md) |
| `REDUCTION` | 51,000,281 | `MEASUREMENTS,SWITCHES,DERATINGS,SELLS,MINIMUM_POWERS` | [Fixed](bugs/bug-switch-erased-an-earlier-reduction.md) |
| `LEVEL_ORDER` | 13,202,055 | | [Fixed](bugs/bug-gold-left-no-room-for-gold.md) |
| `PROGRESS` | 16,261,621 | | [Fixed for bronze](bugs/bug-order-requested-the-room-that-it-left.md) |

Seeds 8,605,898 and 8,501,524, and the ten untraced seeds of order, progress and termination on `4b49c89b`, pass on `5d8eab6e`. Later rules change their inputs' effects, so that proves no fix.

With the fixes of these seeds, `CellBenchmark 100000 3 SEED warm:3000:20 warm:1333:20 peak:1333:40` had the same events. Side by side on a busy machine, its last phase took 36.8 and 27.8 ms/s before, and 36.4 and 26.9 after,
on seeds 21 and 22. That build also had a column of signals that was later [undone](bugs/bug-revision-bypassed-rationing.md#buyers-on-other-feeders), with which messages grew by 1.4%.

## Sustained load

The seeds send a few commands a second, so they miss a scheduler that starves. `SustainedLoadTest` amends orders without a pause, and moves the demand between
feeders every 10 s. Each order asks for one slot, so the bound is the tree's maximum flow, computed from the commands. The table has the mean booked share of it just before each tick.

| Case | Orders amended in a second | One shard | Three shards |
|---|---|---|---|
| The test: 24 feeders, 9,600 orders | 1%, the evening peak | 98.7% | 98.7% |
| The same | 10%, a herd | 94.7% | 94.6% |
| The same, for 40 s | 40% | 86.1% | 85.1% |
| 510 feeders with 440 orders each, for 40 s | 1% | 96.2% | |
| 24 feeders with a scan budget for 28 markets, for 40 s | 1% | 96.1% | 96.1% |
| The same | 10% | 83.5% | 82.3% |

A shard gets the scan budget of at least 500 markets, so the test overstates what a full shard books. The full size takes 30 s of CPU, and is not in the suite.
The limits of 98% and 92% were set after these runs, to catch a regression; the first guess, 95% in a herd, failed. A planted fault in which each request postpones the scan by 100 ms fails them.

## Bugs found while the engine was rebuilt

| Bug | Check |
|---|---|
| On one shard, a release paid the supplier what belonged in the release margin | `SUPPLIER`, 1.4% of seeds |
| A feeder that moved left its load on the old shard's curve | `SOLVENCY`, 9 of 10,000 |
| Relief that the buyer did not take was never reversed on the curve | `SOLVENCY`, 1 of 4,000 |
| Curtailments advanced in steps of 1 W, and two deratings never finished | `TERMINATION`, `DERATING` |
| A feeder curtailed silver before bronze, as in 0.2.0 | `CURTAILMENT_ORDER`, 4 of 1,500 |
| A pledge was never returned for a pending release | `PENDING_RELEASE` |
| Lifting a limit inside a slot woke no queued order | `PROGRESS` |

A variant outside the repository ran each seed on the classes of 0.2.0, stopped it during faults, and continued from its snapshots. It showed that
[slots with pledges on both sides](one-sided-netting.md) were unwound above an effective limit.

## Wrong guesses

| Guess | What happened | Repair |
|---|---|---|
| Random orders trade enough relief | A planted fault that charged no premium passed: no bid was cancelled between a trade's two sides | Offers aim at waiting orders, and bids are withdrawn after a sale |
| A fill frees opposite headroom once it covers the rest of the slot | Only if it did so when it was made | The ledger counts only such fills |
| A release may never raise a feeder's flow above a pending limit | A part-slot sell has freed no headroom, so its release takes none | Only fills are checked |
| Market time may stop at any instant | Inside a second, a trimmed fill kept its headroom for ever | It stops on a whole second |
| Solvency holds after every input | Between shards, a sale of relief precedes its purchase | With relief on several shards it is checked when idle |
| Only a derating prevents a purchase of relief | A recovered market fills nothing either | The rent check skips runs with a recovery |
| All events end within 300 s | Opposite trades with 1 W of headroom advance by 1 W | They are counted. Curtailments that do so still fail |

A [second reading](independent-tests-of-0.3.0.md#exclusions-of-the-mixed-simulation) found four of these repairs wider than their causes, and narrowed them.
