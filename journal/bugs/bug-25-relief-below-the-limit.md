# A home paid for relief where the limit could not bind

- **Found by:** An independent test of money.
- **Symptom:** Two 7 kW vehicles on a 20 kW feeder traded 6 kWh of relief at £600/MWh.
- **Cause:** `CurveBuilder` counted each queued order by itself. Ahead of the gate it ignored the fills of the order and of its device, and at the gate each order of a device requested the whole rating. The feeder and its ancestors take the excess from that curve.
- **Fix:** `DeviceRequests` keeps a device's held and requested power within its rating in every slot, and serves the best service level first. The queued power that operators see had the same mistake, and uses it too.
- **Second trigger:** An order whose minimum power exceeds its rating, and so can never fill, counted too. `UnreachableMinimumTest.orderThatCanNeverFillIsNoDemand` shows it.
- **Test:** `ReliefTest.ordersAboveADevicesRatingStartNoRelief` at three levels, `orderAtItsFullPowerAddsNoExcess` and `queuedOrdersOfOneDeviceRequestItsRatingOnce`, which fail without the fix.
- **Cost:** A curve scan reads the schedule of each queued order that has a fill or a sibling, and visits each changed slot of its window.

## Third trigger: an order that no headroom can fill

- **Found by:** An independent check of clients' records.
- **Symptom:** A fixed 22 kW order on an 8 kW feeder made a lone 7 kW vehicle pay £600/MWh. So did a window of one second.
- **Cause:** Both counted as demand, so the row was congested, and the vehicle bid for the power that holdback would have opened.
- **Fix:** An order is *oversized* if its minimum power exceeds the unsold headroom on its path, which `Signal.MAX_ALLOWANCE` gives.
  `Summary.OVERSIZED` sums that demand. Where no limit would bind without it, only oversized orders bid. Leaving them out of the curve
  would be simpler, but a vehicle below a full limit could then buy no relief. Under 36 s of a slot is no demand.
- **Test:** `OversizedOrderTest`. Nine of its cases fail without the fix.
- **Cost:** One column in a summary and one in a signal. A parent with less unsold headroom than a child signals that child more often.

## Fourth trigger: an order that is about to be oversized

- **Found by:** An independent comparison of random books with an exhaustive search.
- **Symptom:** Under 8 kW, a flexible and a fixed order of 7 kW each got a share of 4 kW. The flexible one bought 3 kW at £550/MWh, and the other share stayed unsold.
- **Cause:** The fixed order is oversized only after the other feeder's sale has been reported, signalled and counted in a new curve. The round was faster.
- **Fix:** `Summary.UNSTARTED` sums the demand of all orders that hold less than their minimum power. An order that can take any power bids only where a limit
  binds without that demand. This travels with the demand and the binding signal, so it depends on no timing.
- **Test:** `OversizedOrderTest.orderBuysNoReliefBecauseOfOneThatIsAboutToBeOversized` and `orderBuysReliefOnlyIfAFixedPowerTakesTheHeadroom`. Five of their seven cases fail without the fix.
- **Cost:** One more column in a summary. Such an order buys relief only once the others have taken the headroom, which holdback can delay until the gate.
- **Limit:** For a buyer that is itself unstarted, another order counts as demand while it fits, and until its feeder's next curve after that.
  Otherwise, vehicles that all have a minimum power could buy no relief before the gate.

## Fifth trigger: the other orders exceed the limit too

- **Found by:** An independent test of the fourth fix.
- **Symptom:** With 9 kW in place of 7, the flexible order bought up to 5 kW of relief instead of 1 kW, and 4 kW stayed unsold.
- **Cause:** Both earlier fixes decide only whether an order bids. Once it did, it could buy the whole excess, which includes the unstarted and the oversized demand.
- **Fix:** While the row has unsold headroom, a lot carries `BidLimits`: the excess without the unstarted orders, and that without the oversized ones.
  Each level applies them to its bids in rank order. A smaller lot would be simpler, but would exclude a higher rank whose minimum power exceeds it.
- **Test:** `OversizedOrderTest.orderBuysOnlyItsExcessBesideOneThatIsAboutToBeOversized` and `ordersTogetherBuyOnlyTheirExcessBesideAnOversizedOne`.
  All nine cases fail without the fix. On a cluster, the script that showed the bug now trades 1 kW in each of 8 trees.
- **Cost:** Up to three more numbers in a lot. The rest of an order's relief waits until the headroom is sold.
