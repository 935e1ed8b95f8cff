# An amendment or a cancel bypassed rationing

**Found by** an independent test of the market rules.

- A vehicle ordered 12 kWh and amended to 6. It kept the advance share of 12, and got 6 kWh against its neighbours' 2.4 to 3.6.
- A home sold 4.5 kW, bought 10 kW at bronze and cancelled the sale. It held all of a 10 kW feeder ten hours ahead, and gold got nothing.

**Cause.** Only a fill checked the advance share and the holdback.

**Fix.** An amendment releases what the order holds in short slots above its new advance limit, but no more than the amendment has lowered that limit. A limit that has fallen for other reasons
thus takes no firm energy. The rule also covers a lower service level.

A release raises the opposite flow only up to the holdback of the feeder's maximum flow, which its own limit and its ancestors' bound, for the lowest level that has fills there. The holdback of the allowance was rejected on paper: a cancel on an
idle network would wait for a grant that no demand requests. A forced release is exempt.

**Test.** `RevisedOrderRationingTest`.

**Cost.** On a feeder that is booked beyond the holdback, a cancel can stay pending until the holdback opens, at the latest at the gate.

With all of this round's changes of releases, `CellBenchmark` at 100,000 devices and 4,000 commands/s took 79 ms a second before and 84 after in one pair of runs, and 91 and 87 in another, on a busy machine. A shorter run at 300,000 devices took 96 and 113 before, and 117 after. Its schedule changes rose by about 35%, all from the advance share's releases, and its served share fell from 49 to 47%.

## Buyers on other feeders

**Cause.** A parent returns the seller's pledge as soon as the gross flow fits its limit, and the seller's feeder knew nothing of its siblings' fills.

**Fix.** A signal has the position up to which the child may release, if the child has more opposite fills than that allows. Each level, with the lower ones, must stay within its holdback at every ancestor.
Using only the lowest level, as a feeder does, was rejected: one bronze fill below a substation would then keep every sale there from a cancel once gold had passed 55%.

**Test.** `cancelledSaleLeavesTheHoldbackOfBuyersOnAnotherFeeder` was an expected failure, and the four cases of `saleThatTheRootsHoldbackKeepsIsReleasedLater` failed without the fix.
The mixed simulation's `PENDING_RELEASE` now allows for the holdback of the fills below each node, and not only of those on the feeder.

**Cost.** A signal's row has a ninth column, in format 5. A parent clears a row at each change while it limits releases.

**Open.** Sellers on several feeders who cancel within one round trip can each use the same room, which an expected failure shows. Dividing the room between them was not built: every lone cancel above its share would wait for a new signal.
