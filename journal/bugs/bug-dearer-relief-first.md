# A buyer took dear relief beside a cheaper offer in its window

- **Found by:** An independent check of recorded histories.
- **Symptom:** An order over two full slots paid £1.225 for 3.5 kWh, half of it at £550/MWh, while half of an offer at £150 stayed unsold.
- **Cause:** The curves spread an order evenly, so both rows had an excess, and a round traded each row's excess without comparing their prices.
- **Fix:** Buyers take their cheapest lots first. If the rows' prices differ by more than a band, `DemandShift` lists the cheaper rows again without the bound of
  their excess. They trade more than that only by the energy that leaves the dearer rows.
- **Test:** `ReliefTest.buyerTakesTheCheapestReliefOfItsWindow`, which fails without the fix.
- **Cost:** Two more steps in such a round. If demand has moved, the market's next round waits 1 s for new curves.
