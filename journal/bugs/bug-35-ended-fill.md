# A fill that had ended kept its headroom

- **Found by:** An independent test of limits and curtailment.
- **Symptom:** After a 7 kW fill of 51 s on a 10 kW feeder, a queued order got 3 kW for the rest of the slot.
- **Cause:** Only `Trader.begin` returned the headroom, and nothing visited a filled order before its deadline.
- **Fix:** `FillCloser` wakes the feeder when the next fill ends inside the running slot, and visits its order.
- **Test:** `FirmFlowTest.endedFillReturnsItsHeadroom`, which fails without the fix, and `fillBookedAheadReturnsItsHeadroomWhenItEnds`.
- **Cost:** A feeder reads its schedules once per slot, and once for each second at which such a fill ends.
