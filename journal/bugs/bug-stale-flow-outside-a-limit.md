# Gold was curtailed because a cut of silver was counted twice

- **Found by:** The mixed simulation, seed 8,013,795.
- **Symptom:** A margin took all of a gold fill, while silver on that feeder kept 749 W.
- **Cause:** Silver had a part-slot fill on top of a whole-slot one. After the cut of the first, the flow outside a limit's period still included it, so the second cut was too small.
- **Fix:** The measurement follows each fill, and not each order.
- **Test:** `CurtailmentOrderTest.cutOfAPartSlotFillHidesNoExcessInTheRestOfTheSlot`, which fails without the fix.
