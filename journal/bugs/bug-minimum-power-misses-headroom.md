# An order with a minimum power slept beside free headroom

- **Found by:** An independent test of the markets.
- **Symptom:** A gold vehicle with a minimum of 7 kW waited beside 5 kW of headroom. That rose to 10 kW, and 30 s later a new bronze order took it.
- **Cause:** `Offers` woke the queue for a rise of headroom only below 3.6 kW. Even there, the row stayed open to the next command.
- **Fix:** The matcher records the free power that a blocked order needs. A row that reaches it closes, like a full row, until a pass over the queue.
- **Test:** `UnreachableMinimumTest.headroomThatRisesToTheMinimumGoesToTheWaitingOrder`, which fails without the fix.
- **Cost:** Four bytes for each row of a feeder. Commands cannot book such a row until the pass.
