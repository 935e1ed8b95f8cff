# A parent curtailed gold while a sibling's bronze stayed firm

- **Found by:** An independent test of recorded histories.
- **Symptom:** A substation had to lose 15 kW. A feeder with 20 kW each of bronze and sells lost 5 kW, and gold on a sibling lost 10 kW, beside 100 kW of unsold export headroom.
- **Cause:** A feeder reported how far it could be cut below zero from the opposite allowance that it held, which was its share of the surplus.
- **Fix:** It counts on a grant up to its own capacity, and requests that like any blocked cut. If the grant is denied or stalled, the feeder keeps the lowest answer until that curtailment ends, and the parent
  goes on to the next level.
- **Wrong guess:** That one bit could record the denial, if a mandatory target still counted as a partial grant. A parent passes on a high target before its own parent has answered, so the order
  alternated between a cut below zero and a cut of all fills, and neither was made. That was 1 of 3,000 seeds with sells, minimum powers and part slots.
- **Test:** `CurtailmentExtentTest.bronzeBesideASellerGetsTheUnsoldHeadroomBeforeASiblingLosesGold`, which fails without the fix.
- **Cost:** Such a derating waits for one grant or denial. The denials are state of format 5. A parent that nets the opposite direction of the slot still cuts no child below zero.
