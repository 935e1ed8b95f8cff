# An amendment kept fills beyond its limit price

- **Found by:** An independent test of money.
- **Symptom:** An order amended to a limit of £50/MWh stayed `filled`, with a fill at £300.
- **Cause:** `ReleasePlan` never read the limit price.
- **Fix:** A fill fits only if its mean price is inside the limit.
- **Test:** `FirmPriceTest.tighterLimitPriceReleasesTheFillsBeyondIt`, which fails without the fix.
- **Cost:** A client that lowers its limit price now gives up the dearer fills, at the price of a release.

## A slot with several prices

- **Symptom:** A slot filled at £100 and £160/MWh was kept whole under a limit of £140, and released whole under £120.
- **Cause:** A fill stored only its total amount.
- **Fix:** `FillPrices` keeps the energy at each price, for fills that have more than one. The parts beyond the limit are released, and count as paid at their own prices.
  Every other release still counts at the mean. A home's opposite fill is now priced by the cheapest part, or selling at the mean and releasing the dear part would gain money.
- **Test:** `FirmPriceTest.tighterLimitPriceReleasesOnlyThePartOfASlotBeyondIt` and `tighterLimitPriceReleasesTheDearTrancheOfOneTrade` fail without the fix. `ReferenceFeeder`
  keeps the price of every Wh.
- **Cost:** 16 bytes for each price of such a fill, up to 32 prices, and two more price evaluations in a trade. A fill stored by an earlier release has only its mean.

## A fill under another

- **Found by:** An independent check of clients' records.
- **Symptom:** An order kept 305 Wh at £400/MWh under a limit of £300, with no release pending.
- **Cause:** The fill had 385 Wh inside the limit, which is below the minimum power, so it was to be shortened. While that release waited for headroom,
  the order put a cheaper fill on top. A fill under another cannot be shortened, so the plan kept its minimum power: 690 Wh.
- **Fix:** Such a fill is released whole.
- **Test:** `FirmPriceTest.fillUnderAnotherKeepsNoEnergyBeyondATighterLimitPrice` keeps the same 305 Wh without the fix.
- **Cost:** The part inside the limit, less than the minimum power over one slot, is released too and queues again.
- **On a cluster:** 1.81 of 2.5 kWh were released before the fix, and all after it.
