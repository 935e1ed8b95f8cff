# An order filled below its own minimum power

- **Found by:** An independent test of limits.
- **Symptom:** 7 kW with a minimum of 10 kW.
- **Cause:** The minimum was lowered to the device's rating.
- **Fix:** Only the device's default is lowered. The other two parts of this bug are in [curtailment remainders](bug-36-curtailment-remainder.md) and [stranded headroom](bug-36-stranded-headroom.md).
- **Test:** `UnreachableMinimumTest.minimumAboveTheRatingFillsNothing`, which fails without the fix.
- **Cost:** Such an order queues until it expires.
