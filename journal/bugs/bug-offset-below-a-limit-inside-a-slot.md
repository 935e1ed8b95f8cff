# A buy waited beside its feeder's offset, below a limit inside the slot

- **Found by:** The mixed simulation, seed 2,600,348.
- **Symptom:** A buy with a small whole-slot fill did not rise when sells freed 2.8 kW.
- **Cause:** The row had ample headroom, so a rise woke the queue only if the row was watched. An order watched it when a limit split a gap of its window, but not when the limit bounded a fill that it had.
- **Fix:** Each segment that such a limit bounds watches the row.
- **Test:** `CurtailmentExtentTest.fillRisesWhenASellFreesHeadroomBelowALimitInsideTheSlot`, which fails without the fix.
