# A home earned rank on an idle feeder

- **Found by:** An independent test of money and quotes.
- **Symptom:** A shortfall of 88.8%.
- **Cause:** Denials ignored the minimum power.
- **Fix:** An order earns no denial while its device has less than that minimum left.
- **Test:** `UnreachableMinimumTest.orderThatItsSiblingBlocksEarnsNoShortfall`, which fails without the fix.
- **Cost:** None known.
