# Two homes collected curve rent with no net flow

- **Found by** an independent test of money and quotes.
- **Symptom.** With `max_curve_rent=20000`, one home bought 95 kWh for £10.99 and another sold it for £19.35.
- **Cause.** An ancestor's rent level follows trades with a delay, so the sale received a rent that the purchase had not paid.
- **Fix.** A trade against the flow receives rent only from what its feeder has collected in that slot (`RentBalances`). The operator still
  funds rent where base load alone overloads the feeder.
- **Test.** `FirmPriceTest.twoHomesGainNoCurveRentWithoutNetFlow`, which failed without the fix.
- **Cost.** A seller gets no curve rent that another feeder collected. The default of 0 is unaffected.
