# Parents grant by claims in whole minimum powers

## Problem

A summary had the least step of a queue, and the least step of its gold. So a smaller order hid a larger minimum power, and one gold order hid a second.
An order that could never start still lent its rank to the other orders of its feeder. In each case a lower level booked headroom while a higher one
got nothing. Six tests were expected failures.

Ahead of the ranked slots an order requests its mean power, because requests decide whether a limit binds. Requesting minimum powers there would start relief.

## Options

| Option | Result |
|---|---|
| A parent ranks no gold whose least step exceeds a threshold | With each of three thresholds, gold and silver lost over 300 Wh in 10 or 11 of 2,200 trees. It missed silver |
| The sum of the gold steps, reserved after the least steps | The feeder's first order took the second one's share. Gold and silver lost over 300 Wh in 7 of 2,200 trees |
| **A claim per level, beside the requests** | All six tests pass |

A claim is the power that a level's orders could book now, each with at least its minimum. Claims add up, which steps do not. A parent meets gold's claims,
then silver's, and divides the rest as before. In ranked slots silver has no claim, because it shares one ranking with bronze. The earlier sum failed for want of
the [room rule](holdback-and-minimum-power.md), which makes the first order leave the second its minimum.

A grant does not help if a lower level books the headroom before it is recalled, as after a cancel on its feeder. So an unmet claim closes the row to lower levels
in the whole subtree. A cut-off feeder ignores that, because it cannot return its allowance.

An order that cannot start reports a rank below every order that can. A feeder learns of a new limit in the signal that carries its share. If that makes an order
oversized, the feeder returns the share unsold.

| Measurement | Before | After |
|---|---|---|
| Mixed simulation, 1,000 seeds: a lower level books while gold waits | 16 | 3 |
| The same: an order waits beside headroom | 6 | 2 |
| Six one-day cases, seed 7101: change in the share of the optimum | | −0.1 to +0.1 point |

The second row includes two fixes to [limits inside a slot](limits-inside-a-slot.md). The 2,200 trees were not run again.

## Wrong guesses

- I expected a grant of the claim to suffice. The holdback applies to the grant too: of 2,760 W, gold could book 2,605 W, and the second order did not fit. A claim
  with minimum powers now includes its holdback.
- The first version also closed the row on a feeder whose own opposite fills offset the order. That doubled the seeds with a waiting order, from 6 to 13.

## The first mixed simulation

Of 5,000 seeds of `MixedSimulationTest`, 10 broke the order of levels, down from 78, and 12 failed another check. An independent test grouped them:

- Headroom that a cancel frees is still booked by bronze on the same feeder, while gold waits on another.
- Freed headroom that would complete a gold minimum goes to bronze.
- With part-slot orders before the gate, a feeder holds a grant that it neither books nor returns.
- A feeder keeps headroom for a pending release that does not fit, while a sibling's release would.

## Freed headroom

Seeds 200,001 to 215,000 of the [mixed simulation](mixed-simulation.md) broke the order of levels 32 times. A trace of one row in every market showed these causes.

| Cause | Change | Of the 32, failing after it |
|---|---|---|
| An oversized gold order claims nothing. It learned that it fits two round trips after a cancel, and bronze had booked by then | A summary has the least such step. The parent signals each child the floor at which that step fits, and from that floor on the feeder is closed to lower levels | |
| A parent whose link was stale dropped its ancestors' flags, and did not clear the row again once the link was fresh | Parents pass the flags on. Only a feeder ignores them while it is cut off | 10, with the row above |
| Ahead of the ranked slots a claim was the mean power, so gold with a long window got a fraction, and bronze the rest | A claim is what the order could book in that slot | |
| The exception for offset orders let bronze book across zero | It ends at zero, and does not apply to a pledge | |
| An oversized order used up its device's rating, so its sibling requested nothing | It leaves the rating to its siblings | 2, with the two rows above |
| Only a claim with minimum powers included its holdback | Every claim does | 1 |
| A release stopped at its minimum power, and a lower level booked the rest of its grant | While a release is pending, a gold claim closes the row | 0 |

Other seeds showed three more, once each:

- From the gate on, bronze booked the first part of a grant for a gold minimum. The feeder now keeps the row while its target covers that minimum.
- My first version ignored the step of a stale child, and so repeated the second cause. A step is now ignored only while it fits and its child cannot claim it.
- A claim of 14 W was below the least step of 100 W, so its share was reassigned. A claim is now at least that step.

Two options were rejected without a measurement. Returning all freed headroom to the parent costs every amendment a round trip, and does not help an oversized order.
Closing the row whenever oversized gold waits would leave the remainder unsold.

The first six changes moved the share of the optimum by −0.1 to 0.0 point on six one-day cases of seed 7101. The city and suburb fortnights stayed at 91.1% and 98.3%.
Their cost in CPU was not measured at first. The last rule then proved to [keep a large tree's running slot closed](tick-cost.md#a-row-that-stayed-closed), so it now applies
only if the releases leave too little for the claim.

Two failures of the curtailment order (seeds 220,973 and 228,520) were the check's. It looked for bronze at the end of the slot, outside a feeder's limit. It now reads the limit's period.

I suspected the rules for minimum powers of the city's worst homes on seed 7101, at 62.4% and 64.1%. But 0.2.0 gives 62.7% and 62.8% there, and over
[six seeds](former-figures.md#fairness) the means differ by under a point. The figure is that noisy between builds too: the last few changes above, with those
made beside them, moved bronze on seed 7101 from 64.4% to 57.9%. The table has that later run, and the earlier build for the other seeds.

## Short orders and pledged fills

Seeds 300,001 to 340,000 broke the order of levels twice in serving, and both pass with the last change. They broke it twice in curtailing.

| Seeds | Cause | Fix |
|---|---|---|
| 238,264 | An order with under 36 s in the slot makes no request, but booked from the grant that its feeder got for other gold | It is served last in its level. Letting it request was rejected, because it would start relief for a few Wh |
| 306,779, 320,632 and 345,557 | A bronze fill is pledged, although no sell has filled. Its cut waited for the pledge's return, and the cut of a part-slot gold fill did not. In the third seed, gold lost 265 Wh | Gold counts the waiting cut as made, while the feeder is connected and for at most 3 s |

The wait has a bound because no rule has both a strict order and a derating that always finishes. The pledge may be held by a sibling that is cut off, and may have sold it. The derated feeder
cannot tell that from a slow answer, and its only cut that needs no headroom is gold's. After twice a link's maximum age it therefore counts the sibling as unreachable, and levels hold only among reachable feeders.

## Orders that waited beside headroom

| Seeds | Cause | Fix |
|---|---|---|
| 1,061,451, 2,023,536 | At the gate a feeder kept a row for a gold minimum only while its target covered it, so bronze booked before the grant came | Gold keeps it while the maximum flow covers it |
| 2,214,472 | **That fix idled headroom.** A parent does not count what opposite fills free in a gross row, so the maximum flow promised a grant that never came | It applies only to a floor of at least 0 |
| 1,087,282 | Relief rounds without a trade alternated in direction, and each moved the netting, so their inputs never repeated. Two ran in every tick, and recalled the grant for which an order waited | The backoff compares with the last round of the same direction |
| 1,105,261 | A negative capacity made a feeder's rent points negative. A sibling's slack took that pledge, so the opposite row could not net | Ahead of the ranked slots, rent points stay at 0 |
| 2,005,134 | In a ranked slot before its gate, a request lacked its holdback, and spare headroom went to returning pledges | The lowest rent point includes it there too |
| 21,588, with extra features | Two opposite releases requested their difference, although a limit inside the slot blocked it | That limit bounds the request, as it does for one release |

With all of them but the second, seven cases of `tools/evaluate_allocation.py` on seed 8311 kept their share of the optimum to 0.1 point, and the worst homes of `shortage-20` rose by 0.5 point.

## What remains

The open case of level order has an expected failure in `ConcurrentDivisionTest`.

| Seeds | Cause | Why it is open |
|---|---|---|
| 1,027,529, 1,055,314 | Gold whose limit price refuses the highest rent or the reported price makes no claim, but books from the headroom that was kept for other gold | On one shard the price falls in the same tick, and gold is served. On several, the summary of the cancel precedes the supply round. A claim regardless of the price passed `ConcurrentDivisionTest`, but idled headroom in 12 of seeds 1 to 300, and was undone. Closing the row until the round has ended was not built: under steady cancels it would stay closed |
| 2,210,281, 2,608,238 | A substation and its parent divide freed headroom at once. Silver books the substation's remainder while the parent recalls that much for another subtree, and gold's minimum no longer fits | [Fixed](bugs/bug-gold-lost-a-recalled-grant.md) |
| 2,406,618 | A gold minimum needs its feeder's offset and a grant, and silver books the offset first | [Fixed](bugs/bug-gold-minimum-lost-its-offset.md) |
| 2,609,954 | The deadband of 200 W leaves a gold claim of 160 W unmet, and silver books the rest | [Fixed](bugs/bug-gold-lost-a-recalled-grant.md) |
| 2,600,348 | A buy waits beside its feeder's offset, in a slot whose lowest capacity is 0 | [Fixed](bugs/bug-offset-below-a-limit-inside-a-slot.md) |
| 1,053,472 | Silver leaves room for another minimum power, and claims it. A later fill makes that room too small, which wakes no queue before the gate | [Fixed](bugs/bug-orders-waited-beside-headroom.md) |
| 8,019,115 | An order waits for a grant in a cheaper slot, which other orders then fill. Nothing wakes it before the next review | It loses no energy, and a wake-up would scan the queue for each row that begins to bind |
