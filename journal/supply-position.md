# One supply position for each shard

## Problem

Each feeder traded on [its own slice](supply-depth.md) of the supply curve. A slice was so shallow that a quarter to a half of all trades left its tranche. Fills and
releases therefore waited for depth, with three timeouts, reserved headroom, deferred recalls and suspended slots. That was about half of the engine's CPU time and caused eight
known bugs, and homes still paid 3 to 7% above the merit order. The aim was wrong: a feeder that is cut off cannot know what its siblings bought.

## Design

The feeders of a shard commit together, so they trade on the sum of their slices, in sequence. Nothing waits. Rounds move load between shards with the
old two-phase commit, without demands or offsets for single edges. `core/supply/package-info.java` has the protocol.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Where the position is stored | Nowhere. It is a sum over the feeders, so snapshots and moves need no state of the shard | State of the shard, which needs an identity and a hand-off |
| A new curve | All slots are always balanced, even those with one tranche, and a new curve opens a round at once with the last reported load | Resetting loads at each publication. Feeders of one shard get it at different times, and a sum of old and new loads is meaningless |
| Feeders with different curves on one shard | All use the newest, ordered by period id | One position for each version |
| A move | The shard first divides its load by share, which changes no price | Taking only the feeder's own trades, which gives one side cheap depth that nobody paid for |
| A new feeder | Its siblings [release a share](#a-share-for-a-new-feeder) first. A feeder that is cut off keeps its share | Moving a share at once with its part of the level, which was built first and sold depth twice |
| Relief across two inputs | It moves no load | Moving it, which gives the seller's shard cheap depth |
| The supplier | Gets what homes paid. The root corrects that exactly, once for each curve | A correction in each round, which needed a second cost function at every feeder |
| Depth in quotes | The price shows it | A field for it. It changes with every trade of the shard, and quote streams send differences |

## Measurements

`CellBenchmark DEVICES SHARDS 21 mid:RATE:SECONDS close` prints the supply spread as a percentage of the supplier's amount. One run each; they are deterministic.

| Devices | Shards | Commands/s for each shard | Seconds | 0.2.0 | Rounds every 0.5 s | **Every 2 s** |
|---|---|---|---|---|---|---|
| 1,000,000 | 3 | 15,000 | 20 | 5.52 | 0.24 | **0.19** |
| 1,000,000 | 250, with 9 feeders each | 180 | 20 | 3.22 | 1.27 | **0.88** |
| 100,000 | 3 | 333 | 330 | | 0.52 | **0.15** |
| 100,000 | 3 | 333 | 1,850, across a gate | 6.61 | 3.08 | **0.81** |

The target was 0.5% on three shards. The long run missed it, until [shards got a tolerance](#why-the-spread-accumulated).

**Wrong guess:** that faster rounds give better prices. Orders fill the cheap tranches, so many slots lie at an edge, and an open offer there raises the price of a buy
and lowers that of a release. Without that guard, which is unsafe, the third row is −0.09. With no interval at all it stays 0.52. A longer interval slows
limit orders, which get their shard's share of the rest of a tranche in each round. Intervals above 2 s were not tried.

CPU time against 0.2.0, side by side on a busy machine: `CellBenchmark 1000000 3 SEED warm:15000:20 low:3333:20 high:50000:20 herd:33333:10`, seeds 21 to 23.
The new build had rounds every 0.5 s, one-sided netting and relief without locks. It served 0.2 to 2.1 points more on seed 21.

| Phase | 0.2.0, µs per command | New | Ratio |
|---|---|---|---|
| 3,333/s | 44.0, 41.2, 55.6 | 45.4, 36.1, 36.6 | 1.03, 0.88, 0.66 |
| 50,000/s | 12.7, 14.6, 13.1 | 8.8, 10.4, 9.4 | 0.69, 0.71, 0.72 |
| Herd | 35.5, 40.3, 34.2 | 11.6, 15.0, 13.1 | 0.33, 0.37, 0.38 |

In 15 cases of `tools/evaluate_allocation.py` with seed 7101, the share of the optimum is equal in ten and 0.1 point lower in five. The share that is firm at once
rose by up to 6 points. The change removed about 2,300 lines from the core, net of 185 that read old state.

## What got worse

- **A cancel beyond its shard's depth loses money.** With 20 feeders on three shards and base load 5 kWh above an edge, a cancel of 3.5 kWh in each of four slots gets £0.83 of £1.40 back.
  0.2.0 waited for depth. Balancing only near an edge would avoid this case but not a slightly larger one, and would leave the shards unbalanced at every publication.
- A limit order on a shard with a tiny share converges slowly, and stops when its share of the rest is under 1 Wh.
- A change of curve while shards are unbalanced can [sell a tranche twice](#a-tranche-that-is-sold-twice). A move and a new feeder no longer do.
- The first order of a new feeder can take a near slot, whose allowance arrives one tick before the others. The suspension used to hide that.

## Failures

| Symptom | Cause |
|---|---|
| A spread on one shard | It offered toward a level that was out of date. A shard with the whole tree now offers nothing |
| Shards stayed unbalanced after a partition | A late answer withdrew the request for another round before the root had opened it |
| No balancing over a link with a round trip of 1 s | The round waited only for fresh links, and now waits for responsive ones |
| A restored root lost a correction | A heartbeat showed the slot as final before the accounts were sent again |
| A relief sale without a buyer left the slot short | Its energy had a flat price. The buyer who withdraws now pays for reversing it on the curve |
| Mixed seed 920,106 was insolvent | Relief still moved the load on a shard with all feeders, on the assumption that both sides fill in one input. They do not if a parent is on another shard, and a trade between them got the seller's depth. A move between them left the loads off for good. The round's market now decides for both sides, and they move load only in a feeder's own round or a tree on one shard. Never moving it left each side's rounding in the load, which failed the exact check of one shard in 1 of 7,000 seeds. **Wrong guess:** the substation that the seed adds, and its move, which was to the same shard |

## Why the spread accumulated

Each trade's amount was compared with the merit-order cost at the tree's true load, in `CellBenchmark 100000 3 21 mid:333:240`. The excess grew by £9.00 from second 30 to 240, and £7.20 of that was the guard
of open offers. Only seven slots had any, of which four still lay at an edge. There a cancel frees cheap depth, and the shard's own buyers soon refill it. A round that sees the gap moves it anyway, so the offer's guard
and then the transfer push the shard across the edge. Trades on a fixed curve are path-independent, so only transfers can accumulate a spread, and these were noise.

A shard now keeps an imbalance up to a **tolerance**: half the lesser of its recent import and export turnover in the slot, near an edge only. Each round halves the turnover, so a quiet slot is balanced exactly.
Flow in one direction, such as a limit order that converges, has no tolerance. Offers still move only toward the level, so solvency is unaffected.

| Option, with `100000 3 21 mid:333:1850 close` | Spread, % | Excess at second 1,110, £ |
|---|---|---|
| Rounds every 2 s, as before | 0.86 | |
| Every 10 s | 0.19 | |
| Every 60 s | 0.06 | |
| Tolerance, from a turnover of 16 kWh | 0.44 | |
| The same, twice and four times as wide | | 22.5 and 21.3 |
| **Tolerance, from 4 kWh** | **0.08** | 7.8 |

Longer intervals meet the target too, but slow every limit order and leave all slots unbalanced for longer before a new curve. **Wrong guess:** that the width of the tolerance mattered. The threshold does.
It exists so that a single fill and its cancel delay no round.

With the final rules, the long run has 0.09%. The first two rows of [Measurements](#measurements) have 0.18% and 0.77%. Both last 20 s, so they mostly show the first fill of the book, which trades in one direction.

## A tranche that is sold twice

The promise is that homes together pay at least the merit-order cost while supply, base load and limits are unchanged. Let *g* be a shard's cost less the level's price for its load. Homes have always paid
for each shard's largest *g* over the results of its open offers. An event is safe if it does not raise the sum of those.

| Event | Verdict |
|---|---|
| A new curve | Outside the promise. The trades of the last round trip are unknown to the root, so only a wait could start every shard balanced |
| A new feeder | **A bug,** which first counted as outside the promise. A sibling may have just bought the depth that its share stands for, so it must wait |
| A move without an open offer | Safe. A division by share keeps *g*, and a merge lowers it |
| A move with an open offer | **A bug.** The shard's depth covered the offer, but the feeder took only its share of that depth: 9 kWh were sold for 8. The division is now by share at the result that is nearest to an edge |
| The same, if the offer exceeds the feeder's part of the tranche | **A bug.** The shard's results all lie in the tranche, so *g* is 0. The feeder's two extreme results cannot both lie in its part, whatever load it takes, so no division is safe. The freeze now compares the sum of *g* of both sides with that of the shard. If it is higher, the move stays open and its driver repeats the step |

Two exact designs for the last case were rejected on paper. A guard as if every feeder had made the largest offer worsens a whole shard's prices for as long as one feeder is cut off.
A move that waits for every open offer cannot drain a shard during a partition. The chosen check waits only for an offer that has no safe division, so such a drain could still wait for the partition's end. [Withheld depth](bugs/bug-move-waited-for-a-supply-round.md) has replaced it.

A second reading, by a model that wrote none of the rounds, accepted the verdict on a new curve: the promise names unchanged supply. It accepted the verdict on a new feeder only because the promise names unchanged limits.
That case is not impossible: the siblings could hand over their share with its part of their own load, as in a move, while the new feeder waits a round trip for its allowance anyway.

## A share for a new feeder

A parent used to move a share at once, with its part of the level. A shard that had bought its whole tranche then lay beyond its edge, and the new feeder sold that depth again: 6 kWh of a tranche of 4.
With `NETWORK_CHANGES` and `TRANCHES` in every seed and no exemption, 6 of 1,500 mixed seeds were insolvent. With share rounds, none of 5,000 is.

Each signal now has a target beside the share. A feeder above its target reports that, and the root opens a **share round**, in which nobody makes offers. The feeder takes the excess out of its position at once, with the same
part of the position's load. No price changes, so it needs no guard, and a parent that misses the answer returns both with its next signal. Parents pool what was released, and divide share and load in one proportion.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Who bears the difference? | Nobody has to | Posting the donor's excess cost to a rent account, which hides that homes underpay |
| Which messages? | A kind of round, whose answer reuses the column of the offers | Cumulative totals as for allowances: two more columns in every message, and their own recovery. Releases in an ordinary round: a substation could not tell their load from the result of its offers |
| A tree on one shard | The division is direct, as before | A round there too, which leaves the position too shallow for a tick or more |
| A shard with an open offer | It releases in a later round. Share rounds repeat at once, and alternate with the others while a feeder is cut off | Dividing as for a move, which also has to wait in some cases |
| The new feeder meanwhile | It gets no headroom | The dearest price. A feeder whose siblings are all cut off used to pay that, and now waits |
| A new feeder that is cut off | Its target goes to its siblings | Keeping it, so that they release in every round and get it back |
| After lost entries | Children that hold more than their parent are cut directly | |

Four later faults came from mixed seeds:

| Seed | Cause | Fix |
|---|---|---|
| 1,020,367 | A direct division must reach every feeder in one input, but a parent in a recovery round passes no share on. A fill met 83% of the curve | A tree on one shard keeps its shares while a parent recovers. Its feeders trade on one position, so a new one needs none meanwhile |
| 2,302,084, with extra features | The first fix looked only for open recovery rounds. A recovering parent opens one for a new child *after* it has divided | It looks at the recovery phase too |
| 2,012,868, with extra features | Only a substation without feeders had answered the share round. It took the released share, and could never release it, so the new feeder never traded | Such a child counts as not having answered |
| 2,207,652 | A share round for one unit of rounding restarted the 4 s interval, and a publication met unbalanced shards | The round after a share round has no delay, unless a feeder is cut off |

## The upgrade from slices

A fuzzer ran mixed seeds on the classes of 0.2.0 and continued from its snapshots. Six seeds were insolvent.

| Seeds | Cause |
|---|---|
| 1890 | 0.2.0 itself. The deficit of 197,615 units appeared with a curtailment 3.7 s before the upgrade, and did not change afterwards |
| 88, 1015, 1090, 1534, 2649 | **A bug.** 0.2.0 lent depth by moving single edges, and the upgrade discarded those offsets. A borrower's load then lay in a tranche that it had not paid for, and a lender had its depth back. Queued orders traded on that within two ticks |

No load can represent offsets that differ between edges. Each feeder therefore withholds the most depth that it lacked before any edge, including the results of an open round, as it would for an open offer.
It releases that at its third consecutive round that opened with every feeder reachable. A tree on one shard withholds nothing. **Wrong guess:** that a feeder could release it once its own shard is balanced. A lender's shard is balanced all along.

Seed 219 was another bug. 0.2.0 moved load with both sides of relief, and the present rules move it with neither. A sale before the upgrade and its purchase after it left the sum of the loads off by that energy.
A feeder cannot tell on which side of the upgrade the other trade fell, so converting its stored relief loads only moves the fault to another instant. A sale or purchase step that is read from an earlier format therefore has a mark, `ReliefCall.movesLoad`. The rest of its round inherits it, and both sides move load.

## A level that was one round old

Mixed seed 321,047 had not ended after 300 s. A limit order on a shard with a share of 3.6% got half of that share in each round. The result of a round made its feeder request the next one, the order filled after that report,
and no further report was due. So each round had the level from before the last fill. The first trade after each answer is now reported, and the seed ends in 186 s. Convergence is still geometric, so a smaller share takes longer.
That is the cause of every later failure of `TERMINATION` that was traced: in seeds 1,070,183, 1,099,094 and 1,100,312 each fill is 3 to 5% below the last. In `QueueDelayTest`, a shard with 2% gets under half of its tranche in a minute.
A round moves load only toward each shard's share of the level, and solvency rests on that. Giving a shard the others' depth needs the loans of 0.2.0 again, so it stayed open until [quiet rounds](supply-rebates.md#limit-orders).

## Recoveries

| Symptom | Cause | Fix |
|---|---|---|
| Seed 259,588 was insolvent | A recovered parent sent its older transfers again, which moved load that nobody had offered | It first asks each child for its share, transfers and open offers, in a recovery round |
| Seeds 103,337 and 257,838 overpaid the supplier | A recovery started its periods at the next tick. A second one kept the first recovery and lost those periods | They start in the recovery's entry |
| Homes traded on a lost publication until the next slot | The new periods reached the feeders before the old curves, which then looked no newer | Both travel in one update |

Mixed seeds with recoveries, tranches and message faults in every seed found three faults in the first version of the recovery round. A feeder skipped a signal that equalled the one before that round, in 46 of 6,000 seeds.
A parent continued an open round after committing its offers, so they were committed twice, in 1 of 6,000. A parent that recovered again still named its answer, but without the transfers, in 1 of 12,000.

A parent reports only the net of its children's offers. If it and its own parent both lose a commit that has reached some of its children, the rest may lie outside that net, and moves without an offer. No seed has shown a loss from that.
The curve of a lost period is gone, so the supplier keeps what homes paid in it.

## A cancel cannot have the tree's depth

In `release_priced_outside_quote`, a round has given the other shards their share of the depth that the cancelled fill created. They may be selling it at that moment, so a full refund without a wait could pay for one Wh twice.
The buyer's shard could keep that depth instead, but then the others hold less than their share of the load, and sell a used tranche after the next publication, as in `republished_tranche_sold_twice`.
A second, balanced load for each feeder, adopted with each new curve, could pass both. It was not built: it doubles the protocol's state, and fails again for a fill that is wider than its shard's part of the tranche.

A second reading, by a model that wrote none of the rounds, found no broken promise, and a manual that hid the effect.

| Claim | Finding |
|---|---|
| A trade has the price of its shard's curve | It holds to the penny. The shard has 6 of 20 feeders, so 2.55 of the slot's 8.5 kWh above the edge. 2.55 kWh at £100 and 0.95 kWh at −£50, in four slots, are £0.83 |
| A release gets the lesser of what was paid and the current value | It holds for the shard's value. The manual did not say whose value, and named only fills between two rounds. The loss also occurs on balanced shards |
| A named quote guarantees the price | It holds: the amendment is refused. A cancel cannot name a quote |
| The quote shows the shard's depth, as the design first said | **It does not.** The quote was £100 before and after. No released page promised a depth, and a field would not change the refund. A client that needs the price amends at a quote, and cancels the rest |

**No rule without a wait gives every cancel the tree's value.** Let two homes on different shards each hold *q* at the price *p*, and let other homes' sales bring the load to *d* above an edge, with *q* ≤ *d* < 2*q*. The price below the edge is lower.
Either cancel alone is worth *pq*, and both together are worth less than 2*pq*. Until a message arrives, a shard has the same inputs whether or not the other has a cancel. If each refunds *pq* when it is alone, both do so together,
and homes pay less than the merit-order cost. So one of them refunds less even when it is alone, or waits. This proves that some such case exists in every design, not that this one must: the unbuilt second load would pass it.

A third reader accepted that proof, but not for the reported case. There each slot has one fill, of *q* = 3.5 kWh, and *d* = 8.5 kWh, so no cancels can cross the edge.
[Rebates](supply-rebates.md) have since fixed it: the cancel is decided at once, and only its money waits.

`TradeValueTest.releaseBeyondTheDepthOfItsShardExecutesAtOnceUnlessItNamesAQuote` checks the exact refund, the refusal and the spread.

## Audit

`SupplyAudit` allowed 1% over a tree. It now requires the exact cost in each final slot. A trade near a change of supply or base load may still be on either curve,
because the logs do not say when the change reached its shard. Device payments have a new allowance for such trades, and none for curtailments.
