# Relief overloaded a limit

- **Found by:** An independent test of limits.
- **Symptom:** 49,000 kW under a 100 kW substation.
- **Cause:** A feeder's own round filled one side without headroom, and the other then declined a lot below its minimum power.
- **Fix:** Both sides reserve until their powers are equal. Only then do both fill.
- **Test:** `ReliefTest.unmatchedOfferDoesNotOverloadTheFeeder`, which fails without the fix.
- **Cost:** Two more steps in a round. Rules and format version 3.
