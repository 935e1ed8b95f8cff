# A buy filled below an overloaded substation

- **Found by:** An independent test of limits and curtailment.
- **Symptom:** Base load exceeded the limit by 3 kW, a home sold 2 kW, and a buy on its feeder took those 2 kW.
- **Cause:** An allowance bounds only net flow, so a feeder could always match a local buy with a local sell.
- **Fix:** While its children's allowances exceed a negative capacity, a parent signals `OVERLOADED`. That stops fills, crossing and
  relief purchases in the row throughout its subtree. A slot that has no capacity yet is treated alike.
- **Test:** `FirmFlowTest.buyWaitsUntilReliefCoversAnAncestorsBaseLoad`, which fails without the fix, and
  `NegativeCapacityTest.fillsExistOnlyWhileReliefCoversBaseLoad` for each level and direction.
- **Cost:** Buys below an overloaded node stay queued, and its sellers cannot release. `ProgressChecker` no longer expects a cut-off feeder
  to sell there.
