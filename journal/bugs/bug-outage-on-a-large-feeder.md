# An outage of a large feeder did not finish

- **Found by:** An independent test of overloads.
- **Symptom:** A feeder with 100,000 orders and 1,000 commands/s still had 37 of 56 MW firm 121 s after both limits became 0. It made over 140,000 new export fills meanwhile.
- **Causes:**
  1. The buys that were still firm left export headroom below a limit of 0, so sells filled. The same held in an outage inside a slot, and below a parent's outage while that parent had pledged.
  2. Opposite fills were curtailed together slot by slot, and each step ranked the whole book three times. Each order was also charged for all its fills once for each slot.
  3. Those steps came first in a pass, so new sells in early slots kept every pass from reaching the other cuts.
- **Fix:** Opposite fills give no headroom where the two capacities exclude each other, and a market whose capacities are both negative is overloaded in both rows. `CrossedCurtailment` ranks once in a step, and covers
  all slots of an order in one event. It also replaces the separate loop for remainders. A pass curtails at least 4,096 units before the budget can end it.
- **Tests:** The four of `OutageProgressTest` fail without the fix.
- **Cost:** Rules version 5. A check of a row's open levels reads two more columns.
