# A fill that has ended keeps its headroom

**Open.** Found by an independent test of limits and curtailment.

- **Symptom:** after a 7 kW fill of 51 s on a 10 kW feeder, a queued order gets 3 kW for the rest of the slot.
- **Cause:** only `Trader.begin` returns the headroom, and nothing visits a filled order before its deadline.
- **Fix:** none yet. The feeder needs a timer for the end of a part-slot fill.
- **Test:** `FirmFlowTest.endedFillReturnsItsHeadroom`, an expected failure.
