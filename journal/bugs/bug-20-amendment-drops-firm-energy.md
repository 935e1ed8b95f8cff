# Lowering an order's energy gave up firm energy that it still requested

- **Found by:** An independent test of money.
- **Symptom:** A vehicle that held 7 kWh at £100/MWh amended to 4.1 kWh after a price rise, and paid £2.15 in place of £0.41.
- **Cause:** `ReleasePlan` released a whole fill whose rest would lie below the minimum power, and left that rest to a new purchase.
- **Fix:** The fill is lowered to the minimum power and shortened, and keeps its price. A fill with another on top of it cannot be shortened, so it stays at the minimum power until the other has been released.
- **Test:** `FirmPriceTest.lowerEnergyKeepsTheRestAtItsPrice` and `lowerEnergyKeepsTheRestOfAFillUnderAnother`, which fail without the fix.
- **Cost:** Such a release is two schedule changes.
