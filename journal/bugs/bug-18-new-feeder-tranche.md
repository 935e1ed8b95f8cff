# A new feeder sold a sold-out tranche

- **Found by** an independent test of money and quotes.
- **Symptom.** A vehicle on a feeder added 0.5 s earlier bought 32 to 67 kWh at £50/MWh, and the supply spread paid the rest.
- **Cause.** The feeder got its share of the curve with no load, and traded before a round moved load there.
- **Fix.** A feeder whose share changes suspends its slots and asks the root to do so, as after a republication.
- **Test.** `SliceValueTest.newFeederSellsNoTrancheThatIsSoldOut` and `MoneyPropertiesTest`. Both failed without the fix.
- **Cost.** Fills in the tree wait until the shares have been divided again and two rounds have ended.
