# Consecutive fills are summed against the device's rating (open)

- **Found by** an independent test of the engine's fixes.
- **Symptom.** An order of a 7 kW device holds three consecutive 3 kW fills in one slot. The device's second order gets nothing in that slot.
- **Cause.** `DeviceLoad.addOrder` adds all fills of a slot. Counting only the highest also needs a change to the fills that it excludes outside a window.
- **Test.** `DelayedTradeTest.consecutiveFillsOfOneOrderLeaveTheRatingToItsSibling` is an expected failure.
