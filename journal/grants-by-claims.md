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

## What remains

Of 5,000 seeds of `MixedSimulationTest`, 10 break the order of levels, down from 78, and 12 fail another check. An independent test grouped them:

- Headroom that a cancel frees is still booked by bronze on the same feeder, while gold waits on another.
- Freed headroom that would complete a gold minimum goes to bronze.
- With part-slot orders before the gate, a feeder holds a grant that it neither books nor returns.
- A feeder keeps headroom for a pending release that does not fit, while a sibling's release would.
