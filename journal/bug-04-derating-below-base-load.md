# A derating below base load keeps buys firm

**Open.** Found by an independent test of limits and curtailment.

- **Symptom:** with 8 kW of base load, a 7 kW sell and a 7 kW buy, a 5 kW limit becomes effective with no curtailment.
- **Cause:** `Capacity.computeExcessWatts`, `Boundary.getCurtailmentLimit` and `Curtailer` clamp a negative capacity to zero.
- **Fix:** none yet. Fills must be cut until the flow fits or none is left.
- **Test:** `FirmFlowTest.deratingBelowBaseLoadCurtailsBuys`, an expected failure.
