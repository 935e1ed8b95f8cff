# A parent curtailed a sibling for what a child was about to cut itself

- **Found by:** An independent test of recorded histories.
- **Symptom:** A feeder and its substation each had an excess of 5 kW. The feeder cut 5 kW of gold, and the substation cut 5 kW of a sibling's silver too.
- **Cause:** A summary did not show the excess over the subtree's own limits.
- **Fix:** It has a column for that: the greater of the market's own excess and the sum of its children's. A parent counts it as a cut that is under way, while the child is reachable.
- **Tests:** `cutThatAFeederNeedsItselfSparesItsSibling` and `cutBelowOneSubstationSparesAnother` in `CurtailmentExtentTest`.
- **Cost:** One column in format 5. If the child's limit is lifted in the moment between its summary and the parent's order, it still makes that cut.
