# An order that named a quote was accepted as partial

- **Found by:** An independent test of money.
- **Symptom:** Fixed-power orders were short by 2 Wh at 11 kW, and by 2 kWh at 10 MW.
- **Cause:** The check of the quote ignored that a shorter fill lasts whole seconds.
- **Fix:** Above a minimum of 3.6 kW, where a second gives more than 1 Wh, the check plans the fills, and the order executes that plan.
- **Test:** `FirmPriceTest.fixedPowerOrderThatNamesAQuoteFillsWholeOrIsRefused`, which fails without the fix.
- **Cost:** A fixed-power order whose energy whole seconds cannot give is refused as `quote_unfillable`.
