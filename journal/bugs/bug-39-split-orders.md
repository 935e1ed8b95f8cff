# Splitting an order lost energy

- **Found by:** The project's records. Two tests had been changed to a minimum power of 0.
- **Symptom:** A vehicle that split its order into two to five parts at full power got 5% to 8% less than its equals in a week.
- **Cause:** Not the minimum power. The parts divided each denial of their device, and a part that filled later discarded its share. The parts that stayed unfilled had less denied energy than unfilled energy, so the home's shortfall was understated.
- **Fix:** Denied energy beyond an order's unfilled energy passes to its queued siblings, up to what each could have taken in the same time and at the same prices. Twelve ways to split now get 97.2% to 102.1% of their equals' energy. An unsplit order in the same position gets 97.5%.
- **Test:** `SplitOrderTest`, which fails without the fix. It and `StrategyTest` use the default vehicle again.
- **Cost:** A fill that leaves such a surplus visits the order's siblings.
