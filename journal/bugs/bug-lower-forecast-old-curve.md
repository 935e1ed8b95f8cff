# Headroom that a lower forecast freed was sold on the old supply curve

- **Found by** an independent test of prices, in plain use.
- **Symptom.** A queued buy paid the supplier £2.00 for energy that cost £0.20.
- **Cause.** A supply point keeps the higher base load until it confirms the forecast. Its tick built the curves first and confirmed afterwards, so the
  headroom was granted one tick before the new curve.
- **Fix.** A confirmation rebuilds the curves. Below the supply point, freed headroom needs a grant, which already came with the new curve.
- **Test.** `ForecastPricePropertiesTest`, with the forecast at each level and both sides. Without the fix, 22 of its 40 seeds fail.
- **Cost.** Such a buy waits for the two rounds of a new curve.
- **Limit.** `audit` cannot find this. The logs do not say when a curve reached a feeder, so it accepts either curve for a minute.
- **On a cluster,** all nine orders of the original script now pay £0.20.
