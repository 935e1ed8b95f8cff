# One unusable offer blocked relief

- **Found by:** An independent test of money and quotes.
- **Symptom:** Buyers got 5 kWh of 7.
- **Cause:** A round tried only the cheapest price band.
- **Fix:** Offers are listed up to the highest bid, with their minimum powers. A band too small for any buyer joins the next, at that band's price.
- **Test:** `ReliefTest.offerAboveTheExcessDoesNotBlockADearerOne`, which fails without the fix.
- **Cost:** Up to eight attempts in a round.
