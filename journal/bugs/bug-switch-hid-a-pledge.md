# A transferred feeder hid a pledge, and its new path lost the offset

- **Found by:** The mixed simulation, seed 14,201,849.
- **Symptom:** During an open switch, a new ancestor's flow without the feeder was 581 W above its export limit.
- **Cause:** Buys covered that ancestor's negative capacity, as a child's pledge. The feeder's export allowance raised the child's to 0, so the ancestor saw no pledge and let the import row net instead.
  When the feeder was curtailed, the child [repaid](../feeder-switch.md#allowance-that-a-new-ancestor-has-no-room-for) that allowance. The gross row returned it at once, and the child granted it for a cut of those buys.
- **Fix:** While a market with an open switch has an excess in a netting row, or owes a repayment there itself, that row keeps netting.
- **Test:** `MixedSimulationTest.rowKeepsNettingWhileATransferredFeederHidesItsPledge` runs that seed, which failed without the fix.
