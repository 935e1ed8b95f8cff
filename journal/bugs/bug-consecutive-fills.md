# Consecutive fills were summed against the device's rating

- **Found by** an independent test of the engine's fixes.
- **Symptom.** An order of a 7 kW device held three consecutive 3 kW fills in one slot. The device's second order got nothing in that slot.
- **Cause.** `DeviceLoad.addOrder` added all fills of a slot.
- **Fix.** It keeps the steps of the part-slot fills' total power, and counts their peak inside the order's window.
- **Test.** `DelayedTradeTest.consecutiveFillsOfOneOrderLeaveTheRatingToItsSibling`, which fails without the fix.
- **Cost.** A slot with such fills costs one read of each step. Above 256 steps, each order counts at its own peak for the whole slot.
