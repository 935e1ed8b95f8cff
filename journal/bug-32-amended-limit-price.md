# An amendment kept fills beyond its limit price

- **Found by:** An independent test of money.
- **Symptom:** An order amended to a limit of £50/MWh stayed `filled`, with a fill at £300.
- **Cause:** `ReleasePlan` never read the limit price.
- **Fix:** A fill fits only if its mean price is inside the limit.
- **Test:** `FirmPriceTest.tighterLimitPriceReleasesTheFillsBeyondIt`, which fails without the fix.
- **Cost:** A client that lowers its limit price now gives up the dearer fills, at the price of a release.
