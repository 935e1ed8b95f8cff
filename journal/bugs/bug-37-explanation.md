# An explanation depended on the previous query

- **Found by:** An independent test of money and quotes.
- **Symptom:** The constraint alternated, and no market was named.
- **Cause:** The evaluation read another order's schedule, and the market's name ignored the minimum power.
- **Fix:** The schedule is loaded first, and the name follows the constraint.
- **Test:** `UnreachableMinimumTest.explanationNamesTheMarketWhateverWasReadBefore`, which fails without the fix.
- **Cost:** None known.
