# Curtailing in order

## Problem

The cut of a whole-slot fill raises the opposite position, so it needs headroom there. The cut of a part-slot fill needs none. A pass that went on after a blocked cut therefore
took gold while bronze waited half a second for a grant. Recorded runs had that in nearly 1% of the curtailments of silver and gold.

## Why the simulation missed it

`CURTAILMENT_ORDER` ran only after a single derating of an idle network, and only in slots in which no sell had ever filled. That left 41 comparisons in 1,000 seeds, and excluded the cause: a cut lacks headroom
mostly because a sell relies on it. `FEEDER_CURTAILMENT_ORDER` checks every curtailment of every input, which gave 5,378 comparisons in 2,000 seeds, and 13 failing seeds.

## The rule

A blocked cut makes its row wait, and later fills keep their power. The feeder then tries three things in order.

1. **A grant.** It requests only the whole-slot part of the cuts that it would have made. Requesting the whole excess would take back pledges, and siblings' fills, that the part-slot cuts make unnecessary.
2. **The opposite part-slot fills** that rely on the cut, once its own limit or a mandatory target rules out a grant.
3. **A higher level's part-slot fills**, if there are no more of those.

Step 3 is unavoidable. With limits `I` and `E`, part-slot fills must fit `I + E` whatever the whole-slot fills are, since the flow with them is at most `I` and the flow without them at least `−E`.
Curtailing bronze together with the sells that it offsets would free nothing, and the two would cross again at once.

## When to stop waiting

| Option | Result |
|---|---|
| A timeout of 3 s, as in 0.3.0 | A pledge that crosses eight links with a delay of 250 ms each is not back in time, and gold is cut on a healthy network |
| Wait while the feeder can reach the root | Not built. A cut-off sibling would keep an overload that the feeder could end by itself |
| Stop whenever any market of the tree is cut off | Not built. One dead feeder would end the order of levels everywhere |
| The parent says so | Chosen. The feeder [waits 3 s more](bugs/bug-gold-curtailed-in-a-brief-stall.md), because a change of leader also makes a link stale |

A parent sets `GRANT_STALLED` for a child whose floor still lacks its grant, if a market above or below is unreachable and no reachable one has anything left to release or grant. The flag passes down
by the same rule. The cut-off share of the supply report already tells a parent of an unreachable descendant, so no message has a new field. A child with such a descendant counts as unable
to release, although its other feeders may.

## Wrong guesses

| Guess | What happened | Repair |
|---|---|---|
| A pledge is always returned, so waiting for it is safe | A parent with a negative capacity keeps it, and counts on the child to cut its part-slot fill: 1 of 2,000 seeds kept a derating pending | A mandatory target below zero bounds the grant that a child expects |
| A cut may use all the opposite allowance that the feeder holds | It raised the opposite row above its mandatory target, and that new excess went to whichever level the pass had reached: 2 of 6,000 seeds with tight features | A cut stops at the opposite row's curtailment limit |
| Opposite fills can be crossed first, and their row's part-slot fills cut afterwards | Gold was crossed while a lower part-slot fill stayed until a later pass: 3 of those seeds | The crossing takes both kinds in one order, [also below a limit inside the slot](bugs/bug-crossing-ignored-limit-periods.md) |
| Only an unreachable market withholds a grant for long | A recovered parent waits for an operator to add a lost child again, with fresh links. An independent test kept 35 kW on a feeder's limit of 5 kW for over 65 s | A parent that has not exchanged its totals, or whose row is closed, sets the flag at once |

## Later changes

- A parent counts [a child's own cut](bugs/bug-parent-ignored-a-childs-own-cut.md). Delaying the parent while a child reports any excess was rejected, because that excess can be in another slot, or wait for a cut-off market.
- A recorded run flagged a curtailment of gold on a feeder whose export capacity was exhausted, which I took for step 3. That step is unavoidable only for the feeder's own limit:
  [an ancestor has other feeders](bugs/bug-part-slot-gold-beside-locked-fills.md).

## What remains

Three recorded runs with faults flagged these events, in which a feeder curtailed a part-slot fill and kept a lower level's whole-slot one.

| Run | Curtailments of silver and gold | Events | Finding |
|---|---|---|---|
| Before those changes | 1,740 | 1 | Fixed |
| After the first fix | 2,318 | 1 | A race that a test reproduces, and that is fixed |
| After the second | 871 | 4 | Two were for the feeder's own limit, which fits step 3. Two were for an ancestor's, and are not traced |

In one of the last two, every sibling had a net flow below zero, so the parent may have had no lower level to cut. In the other, the feeder itself was below zero, where its lowest floor should have kept gold.
The record has no allowances, so it cannot decide either.
