# Relief ignored rank across feeders

- **Found by:** An independent test of money and quotes.
- **Symptom:** Bronze bought while silver waited.
- **Cause:** A parent divided a lot by each child's highest rank at any price.
- **Fix:** Every bidding child lists the rank and power of each bid at the lot's price, and the parent merges the lists.
- **Test:** `ReliefTest.rankDecidesBetweenTheOrdersOfAllFeeders`, which fails without the fix.
- **Cost:** Each round scans every bidding feeder. Not measured.
