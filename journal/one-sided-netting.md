# Netting on one side of a slot

## Problem

A buy and a sell on two feeders could each rely on the other. Under limits of 1 kW each way, both could reach 50 kW. Removing either first
breaks a limit, and two shards cannot commit together. Release 0.2.0 answered with five mechanisms: turns as large as the headroom, capacity retained from before a
derating, joint commits on one shard, deadlock detection with three timers, and automatic moves. Deratings could still stay pending, curtailment could cycle when signals took over 3 s,
and after 5 s a parent curtailed gold in place of bronze.

`UnwindingSimulation` fills a slot with offsetting orders, narrows random limits, and cancels everything. On 0.2.0 without moves, 47 of 3,000 seeds fail: 29 keep a cancelled fill,
16 still emit events after 150 s, and 2 keep a derating pending.

## Options

| Option | Result |
|---|---|
| Keep the five mechanisms | Each earlier fix needed another exception. The state that they handle has no safe exit between shards |
| No netting between feeders | In a prototype it served 53% of the optimal buys where import binds, against 97% |
| Pledges in one row of a slot | Chosen. That prototype served 97 to 98% where one direction binds, 93% where both do, and 55% where both are a quarter as wide |

**Why every state unwinds.** Say a parent holds pledges for import. Every child then holds at least 0 for export, so each buyer can be cut to zero
without a grant. That frees the import with which the parent returns the pledges, and then the sellers can go. A child with two allowances of at least 0 unwinds inside
them, by induction on the depth.

## Choices inside the engine

- **A gross row is a way of reading summaries.** `Child` clamps the curve at 0 and `CurveSums` is rebuilt when the side changes, so no planner knows of the rule.
  A pledge that was in flight during the change is granted back by the input that receives it.
- **Only a pledge is owed.** A curtailment can also request opposite headroom above zero. Cutting siblings for that would wait on their pledges, and could
  close a cycle across two levels. Such a request gets unsold headroom or a mandatory target, and the child then cuts its own fills.
- **A cut below zero uses only the opposite allowance that the feeder holds.** It needs no grant, so level order never delays a derating.
- **An outage is a capacity of at most −1 W in both rows.** The rule for overloads then drains both, with no new signal. Views show 0.
- The old limit needs no record. Allowances that are out stay usable, and returning a pledge never needs a sum above zero.

## Wrong guesses

| Guess | What happened | Repair |
|---|---|---|
| A request above zero may count on a sibling's ordered cut | That cut waited for a drain, which waited for the request: 2 of 1,600 seeds of `FaultSimulation` | It is judged by the present floors |
| The first pledge to arrive may choose the side | After each cut of 4 W, queued demand took the side back: 1 of 3,000 seeds | The side is chosen with the targets, and passes to a row that needs it to fit |
| A parent may report only its net demand | At the gate it got too little for its gross flow. Needless pledges held the side, and delayed cancels | `GROSS_POINT`, which spare headroom fills first |
| A relief recall may go below zero, since the parent returns that | One level down it was accepted, and took the grant of a pending release in every tick | It stops at 0 |
| A relief round locks its slot only briefly | Rounds without a trade followed each other with no tick between, and a recall never passed: 2 of 30,000 seeds | Closing a round releases, and grants for floors |
| A cut may end when the floors fit | They lag. The order refilled before its feeder had released, without end: 1 of 60,000 seeds | It lasts until no reachable child waits for headroom |
| Two lowest limits of 0 in a slot are an outage | They can apply at different instants | Both must be 0 at one instant |
| Opposite fills are rarely curtailed together | An outage does it to all: 480,000 events in one tick | Steps of 2,048 orders, under the budget |

## Results

`UnwindingSimulation` seeds 200,001 to 300,000 kept every limit and finished every derating. In 21, fills or releases still went on after 150 s. In five earlier seeds of that kind,
base load overloaded a node and left at most 8 W of headroom in both directions together. No safe step is larger than that.

An outage of the whole horizon, sent over HTTP to three local nodes on four cores, was effective after these times. Each is one run of `export-congestion`.

| Devices | Feeder | Substation | Supply point |
|---|---|---|---|
| 2,000 | 1.1 s | 1.7 s | 2.7 s |
| 40,000 | 1.2 s | 2.3 s | 2.8 s |

Percent of the hindsight optimum, from `tools/evaluate_allocation.py --seeds 7101`. The new build also has one supply position for each shard, and relief without locks.

| Case | 0.2.0 | One side |
|---|---|---|
| `rural-day` | 98.1 | 97.9 |
| `rural-fortnight` | 98.2 | 98.2 |
| `city-day` | 93.3 | 93.2 |
| `suburb-day` | 97.3 | 97.3 |
| `export-day` | 94.8 | 94.7 |
| `evening-peak` | 98.0 | 97.9 |

The cost shows where both limits are tight. Below a substation that may export nothing, a sell for a sibling's buy takes the export side, so import cannot net too, and
no relief is sold between feeders.

## Slots that were stored with pledges on both sides

**No rule can finish every derating there.** Take limits of 1 W each way, in effect, with 10 kW bought on one shard and 10 kW sold on another. Each commit changes one feeder, so a
safe one moves the flow by at most 2 W. With a capacity of 0 each way, none is safe.

Each option ran 1,000 seeds that trade on 0.2.0, stop during faults and continue on the new engine. These grids are far tighter than real ones.

| Option | Seeds above an effective limit | Seeds with a pending derating |
|---|---|---|
| Take the side of the first pledge, and return the others as they change | 7 | 14 |
| Keep both. If curtailments wait for each other with under 1 kW, reserve one side above its limit | 20 | 0 |
| The same, with under 1 W | 17 | 0, and 1 creeps |
| Keep both, and step only within the new limits | 0 | 16 |
| Keep both, and step within the allowances that were out when the derating began (`TwoSidedSlots`) | 0 | 8, and 1 creeps |

The last was chosen at first, because no step may exceed an effective limit. Curtailing every such slot at the upgrade was not built: it takes firm fills that no derating
needs, and where it has no safe step, its excess would hold up all later changes of that market. The state ends with its slot, and only a [recovery](rebuilding-allowances.md#pledges-on-both-sides) can create it again.

All 8 pending seeds hold a two-sided slot from the upgrade. It is wrong that they all lack a safe step: in seed 609 the root's limits are 757 W and 0 W, a descendant is derated,
and its buyer keeps 873 W although 757 W could go. `TwoSidedSlots` acts only at a market that has the excess itself. Why the descendant gets no step was not traced.

### Curtailing to one side at the rebuild

`TwoSidedSlots` waited for a derating, and by then the headroom for its steps could be gone: an ancestor had recalled it, or a confirmed limit had removed it. `PledgeRebuild`
replaced it with one rule for upgrades and [recoveries](rebuilding-allowances.md#pledges-on-both-sides). The parent returns the pledges of a row that fits without them. If neither row
fits, it first curtails the one with the smaller excess. It counts the headroom that it had as its own exposure until then, so no recall or confirmation takes it away.

The fuzzer was rebuilt, and its seeds differ from those above. It sends the first phase of a mixed seed to the classes of 0.2.0, and continues from their snapshots. It reads a stored forecast
of 0 W as published, and lets a later limit replace a stored one, as its ledger does. Failing seeds of 1 to 1,000:

| Rule | Above a limit | Derating pending | Firm in an outage | Steps of 1 W | Curtails a slot that has no derating |
|---|---|---|---|---|---|
| `TwoSidedSlots` | 0 | 3 | 2 | 1 | 0 |
| `PledgeRebuild` | 0 | 1 | 2 | 1 | 21 |

The last column is the price. These grids are very tight, and no parent netted on both sides in the final schedules of six realistic workloads. With 10 kW bought and sold under limits of 2 kW, 4 kW and 2 kW remain,
which is the most that one side allows.

| Option or guess | What happened |
|---|---|
| Mark one row gross at once, and treat its pledges as floors | Not built. Every pledger would request headroom, and what went to one that is not being cut would never return |
| Retain the headroom from the upgrade on in every slot | An open relief round found none free, and the rent account paid its premium: 2 of 1,000 seeds |
| Count an open round as a pledge, and select a side at once | The recall in the other row was mandatory, which stopped the purchase. A slot now waits for its round |

**What no rule can do.** Let the capacities in effect at a parent be `I` and `E`, and its net import `f`, so `−E ≤ f ≤ I`. A commit changes the feeders of one shard, and a fault can follow any commit.
If the buys and the sells are on different shards, a commit that cuts `d` of either moves `f` by `d`, so `d ≤ I + E`. Cutting `G` of each therefore takes at least `2G ÷ (I + E)` commits, less one, and is impossible
where `I + E = 0`. The same holds at each ancestor that has no other fill. Release 0.2.0 confirmed limits of 0 both ways above offsetting fills, so it can store that state. Seeds 521 and 939 have it, and they are all the
pending and firm seeds above. In seed 641, `I + E` is 1 W.

**The promise is narrower than that proof.** The steps use the headroom that the parent holds or that its ancestors have not sold. An ancestor curtails no other subtree to make room, and a derating
that was pending at the upgrade counts as in effect, apart from the allowances that were still out. Feeders on one shard also take turns, although one commit could cut both sides. A safe step can exist in
these three cases, so they stay a known issue. `InterruptedTradesUpgradeTest` has the last as an expected failure. Seeds 1,001 to 3,000 exceeded no limit. Six kept fills in an outage, and five of those a pending derating. Each of the six had fills below limits of 0 both ways that
0.2.0 had confirmed.

### An outage on one shard

An outage cuts every fill, so it needs no plan. If the parent's whole subtree is on its shard, `JointOutage`, now [`JointCurtailment`](bugs/bug-fills-netted-both-ways-stayed-firm.md), curtails all of the slot's fills in one input, and the flow is then 0 at every market below.
The parent must have pledged nothing itself. The allowances follow as they do after a recovery. Restoring `JointReduction` was rejected: it also planned partial cuts, and that was most of its code.

The first fuzzer was not kept. A second one filled 3,000 random trees of 3 to 8 markets on the classes of 0.2.0, set limits of 0 or 500 W in half of them, and continued from their snapshots.

| Trees | Before | With `JointOutage` |
|---|---|---|
| Above a limit that was in effect | 0 | 0 |
| Firm fills in an outage whose subtree is on one shard | 38 | 4, each below an ancestor's outage across shards |
| A pending change, with all markets on one shard | 2 | 0 |
| Firm fills in an outage across shards | 34 | 34 |

Of the 1,519 trees without a new limit, 73 had a curtailment, each in a slot with pledges on both sides. The first fuzzer's seed 201 failed `FIRMNESS`, and can no longer be run. It is probably one of these.
