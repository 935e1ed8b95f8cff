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

This is open, and `cancelledSaleLeavesTheHoldbackOfBuyersOnAnotherFeeder` is an expected failure. A parent returns the seller's pledge as soon as the gross flow fits its limit, and the seller's feeder knows nothing of its siblings' fills.

**Attempt, in b03c54a7.** A signal had the position up to which the child may release. Each level, with the lower ones, had to stay within its holdback at every ancestor.
That test passed, also below a root on five shards, and 12,000 mixed seeds had no failure that came from it.

**Why it was undone.** The parent also counted fills that were themselves cancelled. In `OffsetFillsTest`, a cancelled sale waited for a buy's release, and that release waited for the export holdback because of the sale.
Both stayed firm until the holdback opened, which is worse than the bypass. Sellers on several feeders who cancelled within one round trip could also each use the same room.

**Next.** A summary needs the power of each row that waits for its release. The requests in the opposite row do not give it, since the limit itself caps them.
