# Amending an order from silver to gold released its firm energy

- **Found by:** The check of recorded histories, in 3 of 2,021 amendments that allowed every fill.
- **Symptom:** An order was raised to gold with equal or more energy, and lost up to all of its fills ahead of the gate.
- **Cause:** An amendment releases what lies above its new advance share. That share compares the home's shortfall with its level's, so it can be lower at gold.
- **Fix:** An amendment that raises the level and does not lower the energy releases nothing for its share.
- **Test:** `RevisedOrderRationingTest.higherLevelReleasesNothing`, which fails without the fix.
