# Checking the market engine from outside

## The problem

The engine is fast because it skips work: markets sleep, queues wake only for rows that improved, and curves travel only
past a deadband. A missed wake-up breaks no limit and throws nothing, so an audit of flows and money cannot see it. The
checks had to cover progress as well as safety, and to survive changes to the engine's internals and rationing policy.

All tests therefore drive `MarketShard` and read events and `ShardQueries`. They are in `gridmarket-core/src/test`, and
`fixture/Invariant` names the properties. Every figure below is a count on virtual time.

## Options

| Question | Choice | Rejected, without building it |
|---|---|---|
| What is the true flow? | Sum the events at every node and instant. Hold a node to a setting once it reports no pending change | The product's audit alone: it ignores margins, and checks only a slot's last instant after a commit. Both now run |
| Is a snapshot complete? | Keep the original running beside the restored shard, and compare all output | Comparing snapshot bytes: a dropped field is missing from both sides |
| What is explored exhaustively? | The real engine. A state is its snapshot bytes, and each shard's transitions are memoized | A protocol model: it would have had none of the bugs below |
| How is a fault planted? | Patch one source file, compile it in the test, load it in its own class loader | A switch in the product. Rewriting messages cannot express a wrong rule in the parent |

A patch is a regular expression, so an edit to the patched line fails the test with a message that names the pattern.

## Seeded fault simulation

```
mvn -pl gridmarket-core test -Dtest=FaultSimulationTest -DfirstSeed=1 -DseedCount=100000 -DthreadCount=10
```

The failing seeds are listed in `gridmarket-core/target/surefire-reports/*-output.txt`. The test suite runs 300, and 100 of the harder workload below.

A seed builds a tree of 1 to 9 nodes and 1 to 5 levels on 1 to 4 shards, and runs 400 steps of commands, operator changes,
loss, duplication, delays of up to 4 s, one- and two-way partitions, clock skew of up to 40 s each way, new terms,
restarts and handoffs. Safety is checked after every input. Then the faults end, and progress is due within 60 s of
ticks. Market time stands still meanwhile, so the five-minute review cannot hide a missed wake-up. Limits are far tighter
than real ones: 6% are zero, and base load alone often exceeds them.

| Engine | Seeds | Engine safety violations | Seeds without progress |
|---|---|---|---|
| First version | 8,000 | 0 | 616 (7.7%) |
| Bugs 2 to 5 fixed, curve deadband added | 2,000 | 0 | 84 (4.2%) |
| Bugs 1 and 6 to 12 fixed | 8,000 | 0 | 12, besides the two limitations |
| Bugs 13 and 14 fixed | 100,000 | 0 | 38, besides the two limitations | |

The progress checks were also corrected between rows (see the last section), so the rows compare only roughly.

The 100,000 seeds took 665 s on 10 threads of a busy machine, and produced 17.8 million events, 709,080 of them
curtailments. That engine lacked the fix for bug 8. The run **failed** on 50 seeds:

- 12 reported a curtailment without a cause. The checker forgot operator changes when a feeder joined before the first
  event. With the checker corrected, all 12 pass.
- 38 lacked progress, and 25 of them still did on the next engine. In 18, a change stayed pending. The four examined
  (seeds 3174, 13780, 15576, 24704) are the curtailment deadlock below, with the excess in an ancestor's allowances, where
  the checker does not recognise it. In 7, headroom idled (25625, 32798, 34865, 41103, 68742, 76106, 88015).

Two later runs also **failed**, on fewer seeds. A new market parameter changes every seed's workload, so a seed number
applies only to its own engine.

| Engine | Seeds | Safety violations | Without progress | Deadlock | Window's edge |
|---|---|---|---|---|---|
| Bugs 15 and 16 fixed, before `min_advance_permille` | 1 to 100,000 | 1 (bug 18) | 18: 15 idle headroom, 3 pending changes | 83 | 809 |
| Bugs 17 and 18 fixed (a511d6f) | 100,001 to 140,000 | 0 | 7 | 44 | 376 |

The fixes for bugs 15 and 16 left 3 of the 25 seeds failing, and that for bug 17 cleared 2 of the 18. Pending changes fell
from 18 to 3, but idle headroom rose from 7 to 15. The rank rules and the clearing schedule changed in between too, and
the cause of the rise is unknown.

[Their causes](#closing-the-last-stalls) are below.

### Bugs found

| # | Bug | Found by |
|---|---|---|
| 1 | Curtailment between feeders used an order's level from before its amendment | Reading, then an example |
| 2 | A seller under an obligation was never curtailed: only a market's own excess started curtailment | 3.4% of seeds |
| 3 | A node with negative capacity held allowance that it could not sell, while siblings queued | Up to 3.9% of seeds |
| 4 | A cut-off feeder kept its ancestors' holdback through the gate | Reading, then an example |
| 5 | A crossed buy and sell that were both cancelled waited for each other | Reading, then an example |
| 6 | A recall just before a slot boundary was never released | Simulation |
| 7 | Headroom freed for a blocked curtailment was resold in the same tick, endlessly | Simulation |
| 8 | The deadband hid sells from the root's energy price | An example |
| 9 | Curtailed energy did not book ahead again after the limit rose | An example |
| 10 | A row left open with under 1 Wh of headroom never woke its queue | Simulation |
| 11 | A second or a small pending release was not reported | Simulation |
| 12 | The end of another order's fill freed a device's rating with no wake-up | Simulation |
| 13 | The parent's deadband starved small pending releases | 6 of 8,000 seeds |
| 14 | Feeders requested power that they could not take, and starved their siblings | 6 of 8,000 seeds |
| 15 | A parent held allowance above its own capacity for a blocked curtailment, so an ancestor's derating stayed pending | Simulation |
| 16 | A mandatory target capped the grant that the cut to that target waited for | Simulation |
| 17 | An order that filled in another slot stayed in the gate's curve, and held headroom | 2 of 100,000 seeds |
| 18 | With only a slot's import row open, a sell crossed below its limit price. This was a wrong answer, not a stall | 1 of 100,000 seeds |

### Closing the last stalls

Two states were at first counted and not failed: a curtailment deadlock (0.1% of seeds) and a fill across a window's edge
(0.9%). Without that exemption, and with the second fixed, 61 of 40,000 seeds failed. The deadlock had looked like one
impossibility, but only 1 of the 61 had no safe step.

| # | Bug | Fix |
|---|---|---|
| 19 | An order took no power in a slot where a fill across its new window's edge waited for release | Part-slot fills may lie on top of that fill |
| 20 | The scan interval of a long queue ran on market time, which can stand still.  It caused most of the idle headroom | Either clock ends it |
| 21 | Staggered reviews had the same fault | Each tick takes a share of the due reviews |
| 22 | A grant withheld from a stale child was never made if a handoff made the link local | The parent remembers it |
| 23 | A new child got no terms in a row where it reported only zeros, so the slot never opened there | Clear all rows |
| 24 | An order took power in a gap between its fills without requesting it, and so consumed another's grants, 13 W at a time | Request it |
| 25 | 1 W that gave no whole Wh gave one two seconds later, with no wake-up | Retry when a request fits the headroom |
| 26 | Part-slot fills held all the headroom that two opposite curtailments needed, or moved an excess from one direction to the other | `DeadlockDetector`: recall and curtail them |
| 27 | A parent assigned a cut to the child that was waiting for it, or took from a sibling what a child already waited to cut | Plan around both |
| 28 | A pending change removed the headroom that its own curtailment needed. A forecast does so easily, since both values bind | Retain up to 1 kW of the old capacity |
| 29 | Curtailment and refill alternated without end, because a late floor lifted a mandatory target or a plan counted on a grant not yet held | Keep the target until releases fit; plan with the allowance |

The first fix for bug 28 **overloaded a node** in 5 of 20,000 seeds: the excess check ran only after a capacity had fallen, so
a grant of retained capacity went unnoticed and the change became effective. The simulation found it before it was committed.

One seed in 16 now adds idle markets, so that reviews are staggered, and one in 16 adds a long queue. Bug 29 had a third cause:
with no excess left, each request for headroom still ordered a cut that raised the opposite request. A raised floor now
curtails only while some market has an excess.

On d9a25a1, the fresh seeds 1,000,001 to 1,100,000 had no safety violation, and two ended with no safe step. Seed 1022386
**failed**, and so did four of seeds 1 to 100,000.

### The last five in 200,000

Each cause has an example in `CurtailmentDeadlockTest` or `NettingTest` that reproduces it.

| # | Seeds | Bug | Fix |
|---|---|---|---|
| 30 | 23150, 57998 | Retained capacity was remembered from the last fall. A pending forecast masked a rise, and any confirmation erased it | Compute it from the unconfirmed changes |
| 31 | 23317 | A mandatory target left part-slot fills 1 W too little room, so turns of 1 W only moved the excess around | A deadlock's headroom counts the target |
| 32 | 77356 | A deadlock ended when positions fell, before the releases. The feeders refilled, every two ticks | Once it is signalled, count allowances |
| 33 | 1022386 | The deadband hid the end of a release. Its 3 kW stayed in the top band, and a real 1 W release got a share of zero. Rounding had been the wrong suspect | Report the end like the start |
| 34 | Harder workload | An ancestor had reserved a forecast that a descendant could not confirm, and so could not lend to the curtailment in its way | Return a reservation that is unused for 5 s |
| 35 | Harder workload | A loan of retained capacity is an excess. It justified a cut in the opposite direction too, which needed the next loan, so a netted pair shrank by a few watts for ever | A market's own excess is a cause only in its own row |
| 36 | Harder workload | With both directions full, a loan ended the wait, and with it the deadlock. A curtailed part-slot fill then refilled | A deadlock lasts while the allowances exceed both limits together |

The harder workload is `RandomWorkload.Profile.TIGHT`, with at least five nodes, 12% of limits at zero and the rest up to 20 kW.

A parent sees only the range of a child's forecast, not which end is effective. Three designs told it:

| Design | Result |
|---|---|
| Send the total by which the range has narrowed, and record the capacity at each confirmation | 57998 still stalled: confirming one version recorded a later one |
| The same, with the unreserved widening kept for each child | All five passed. Four of 120,000 harder seeds failed, at least two from bug 34 |
| Send the pending part, with the last reservation used | Chosen. A parent keeps no state for it, and returning a reservation is one increment |

Two earlier fixes for bug 35 restricted the loan, not the cut. Both made things worse:

| Lend only while | Harder seeds that failed | Why |
|---|---|---|
| A descendant has an excess | 7 of about 20,000 | An ancestor's loan stopped at the next parent |
| That, or an ancestor has ordered a cut | 2 of about 60,000 | A small loan that was still out limited every later turn to its size |

### Final runs

On 0b2d36a, all of the fresh seeds 20,000,001 to 20,100,000 passed the tightened check, in one run of 661 s on 13 threads. They
produced 18.0 million events, 693,370 of them curtailments. At the earlier rate of 5 in 200,000, one such run in twelve would have passed by chance.

With bugs 30 to 36 fixed, the harder seeds 10,000,001 to 10,100,000 had no safety violation, and three **failed** on progress.

| # | Seed | Bug | Fix |
|---|---|---|---|
| 37 | 10029126 | A parent reads a floor above the position as a cut still to come. The deadband hid the new position after a small cut, so the parent ordered the cut again, and a netted pair shrank for ever | Report every change of such a position |
| 38 | 10093490 | Retained capacity was the highest limit minus margin. A pending margin masked a raised limit, and left turns of 3 W | Keep the highest limit and the lowest margin separately |
| 39 | A wrong guess at bug 38 | A pending limit masked the end of a derating inside the current slot | Keep the effective limits too |
| 40 | 10082043 | A sell and a buy were both released, behind a queue that kept the curve at capacity. No power changed, so the release kept the top rank and starved a real one | Always send a row whose summary has a release |
| 41 | 1473 | A later change reported freed headroom without reading the queue, and marked the row as built at the new price. An order that the price admitted stayed out of the curve | Only a pass over the queue records the price |

Each has an example that fails without its fix. That caught a false fix for bug 40: rebuilding the row more often made the seed pass only by changing its
timing. With bugs 37 to 40 fixed, the three seeds and all of 10,030,001 to 10,100,000 passed.

With bug 41 fixed, 50,000 harder and 20,000 standard seeds from 30,000,001 passed. On 1f24a4f, the harder seeds 40,000,001 to 40,100,000 had no
safety violation, and **40052034 failed** on progress. The [check was wrong](fault-checks.md#tight-seed-40052034).

### Second review of the progress check

The reviewer was a model that had written neither the check nor [its first repair](fault-checks.md#review-of-the-rejoin-test-and-the-progress-check).
The check is **not** as strict as its first version (336fcd0), which demanded everything within 60 s.

| Finding | Action |
|---|---|
| Looser than at first: a longer timeout below a 500 W step, and none at 0 W | Kept. The first version demanded what no safe engine can do |
| Looser: a node with no headroom excused an excess anywhere in the tree | It now excuses a slot only if the excess is in its own subtree. It then still excuses every pending change |
| Looser: ahead of the gate, a release may wait beside the deadbands' headroom | Kept, since the rules allow it. Without it, 30,000 seeds passed, and 1 of 40,000 harder ones failed by 166 W |
| Weak from the start: it passed at the first instant without a violation, which a cycle like bug 32 can reach | All invariants must hold for 3 s, with no curtailment |
| Weak from the start: it took each market's own capacity, so a market that understated it had no idle headroom | With nothing pending, the capacities of future slots must equal the model's |
| Weak from the start: the cut-off check stopped waiting after 100,000 events, silently | That fails |
| Not checked: queued orders ahead of the gate, and releases after an amendment | Unchanged |

The same model read three commits that had had no second reader. It ran nothing for them.

| Commit | Finding |
|---|---|
| b856eda, serve the queue after a grant | No wrong answer, but it came with no test. Exempting reviews from the scan budget left their work in a tick bounded only by the number of markets |
| cb7a119, the loader sends the parameters | Sound. They are the first operation on each shard, and a resumed load sends them again |
| 18a4a3a, delete a failed backup | It covered exceptions only. A killed command still left a partial backup, and a failing one could delete a concurrent backup to the same path |

### What no engine can do

Let a node have a capacity of zero both ways, with 10 kW bought on one child and 10 kW sold on another. If the seller is then
derated, either cut overloads the node, and two shards cannot commit at one instant. With headroom *h* in both directions
together, no turn exceeds *h*, and a turn took 1.75 s. A fixed 60 s therefore contradicts the limits when *h* is small.

| Option | Verdict |
|---|---|
| Commit both cuts in the parent's log | A partitioned child's devices keep their schedule, so the overload is real |
| Keep a reserve of allowance under every obligation | It idles while orders wait, which another invariant forbids |
| Unwind all netting before a limit near zero takes effect | It curtails fills that fit, and a sibling's cancel can still remove the headroom afterwards |
| Derive the timeout from *h* | Chosen |

From 500 W up, the timeout is still 60 s. Below that it is 2 s for each step of the largest limit, 30 kW, and a seed that
misses it fails. Only at exactly 0 W is a pending change accepted. For curtailment, *h* comes from the checker's own model of
the effective limits, with all other flow removed.

Failing seeds corrected this check five times:

- The first timeout, 60 s × 500 W ÷ *h*, covered only 17 kW.
- Slow turns at one node briefly idle headroom elsewhere, so *h* is taken over the whole slot.
- The last turn needs time to reach the root, and gets 10 s.
- Trades also go in turns when the buyer's feeder is a net exporter.
- An ancestor can reserve a forecast that a later change keeps pending at its feeder. For such a node the check takes the
  market's own capacity.

## Exhaustive exploration

```
mvn -pl gridmarket-core test -Dtest=ProtocolExplorationTest -DmaxStateCount=5000000 -DargLine=-Xmx6g
```

A supply point, a 4 kW substation and two feeders each have a shard. One feeder imports 8 kW against the other's
obligation to export 4 kW. Any shard may tick, and any message may arrive at any later point, or never. Each search ran
until no new state remained, and found no violation. No quiescent state had a pending change.

| Concurrent inputs | States | Quiescent | Depth |
|---|---|---|---|
| The supply point is derated; the seller cancels | 2,936 | 12 | 24 |
| The seller's export limit falls to zero | 809 | 1 | 27 |
| The seller's export and the substation's import are derated | 131,085 | 78 | 39 |
| The buyer cancels; both feeders get a new buy | 1,159,252 | 1,107 | 51 |

The space is finite because the clock is frozen, so there are no heartbeats. Timeouts and slot boundaries are left to the
seeded simulation. The test suite stops each search after 8,000 states.

## Planted faults

`mvn -pl gridmarket-core test -Dtest=PlantedFaultTest -DseedCount=20`

| Fault | Invariant that breaks | Seeds of 20 |
|---|---|---|
| Regrant before release | `ESCROW`, in the exploration too | 14 |
| A parent that trusts curves | `ESCROW` | 14 |
| Fairness history dropped from snapshots | `REPLICAS_AGREE` | 13 |
| A feeder's first posting to the supplier is 10⁻⁸ pounds too high | `AUDIT` | 20 |

## Reference implementations

`reference/ReferenceFeeder` prices one Wh at a time and recomputes headroom from a list of fills. The engine matches its
schedules and payments exactly. `ReferenceParent` divides a budget at the gate from every order, with no curves, and the
engine matches it to 3 W of rounding. Both take ranks from `explain`, so they do not test the rationing policy. The
reference feeder has no parent, one order per home, and a fixed time.

## Wrong guesses

- The expected bugs were in safety under reordering and skew. Only bug 18 was of that kind; most were stalls.
- The first progress check read a parent's position, which is only what its children last reported. It now sums the
  feeders' own. It also gave a pending release no slack ahead of the gate; it now allows the deadband there, and none
  from the gate on.
- The cut-off check placed its order while the queue was still settling, and assumed that no allowance moves, although a
  parent on the same shard still rebalances.
- The product's audit reported overloads in 3 of the first 8,000 seeds. It held a new feeder's base load to be effective
  while the market still reported it as pending. The audit was fixed.
