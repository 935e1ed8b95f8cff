# An invoice above £92 billion ended in a stack trace

- **Found by** an independent test of the market's bounds.
- **Showed:** `invoice` failed with `long overflow`, although settlement had the exact total.
- **Cause:** an invoice's and a slot's totals were longs.
- **Fix:** `AmountSum` carries into a `BigInteger`.
- **Test:** `LineWriterTest`, which failed without the fix.
