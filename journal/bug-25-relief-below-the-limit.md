# A home paid for relief where the limit could not bind

- **Found by:** An independent test of money.
- **Symptom:** Two 7 kW vehicles on a 20 kW feeder traded 6 kWh of relief at £600/MWh.
- **Cause:** `CurveBuilder` counted each queued order by itself. Ahead of the gate it ignored the fills of the order and of its device, and at the gate each order of a device requested the whole rating. The feeder and its ancestors take the excess from that curve.
- **Fix:** `DeviceRequests` keeps a device's held and requested power within its rating in every slot, and serves the best service level first. The queued power that operators see had the same mistake, and uses it too.
- **Second trigger:** An order whose minimum power exceeds its rating, and so can never fill, counted too. `UnreachableMinimumTest.orderThatCanNeverFillIsNoDemand` shows it.
- **Test:** `ReliefTest.ordersAboveADevicesRatingStartNoRelief` at three levels, `orderAtItsFullPowerAddsNoExcess` and `queuedOrdersOfOneDeviceRequestItsRatingOnce`, which fail without the fix.
- **Cost:** A curve scan reads the schedule of each queued order that has a fill or a sibling, and visits each changed slot of its window.
