# An order bought relief that it did not need, 1 Wh at a time

- **Found by:** A sweep of `MoneyPropertiesTest`, whose checker took too long for seeds with thousands of events.
- **Symptom:** An order paid the premium for 1,141 Wh in as many fills, although an uncongested slot of its window could deliver them at its gate.
- **Cause:** `ReliefQuoter.computeNeededWh` rounded the power that the order could add there down to whole Wh, but a fill rounds its total. On top of an odd
  power in a half hour, the order seemed 1 Wh short, and again after each purchase.
- **Fix:** It counts the difference of the rounded totals, as the fill does.
- **Test:** `ReliefRoundingTest`, which fails without the fix. Of 10,000 seeds, 13 had over 1,000 events, and 12 of them now have under 300.
  In the other, needed relief trades in steps of the 5 W that a substation has spare.
- **Cost:** None measured.
