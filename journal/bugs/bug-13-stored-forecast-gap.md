# A forecast gap stored by the first release counted as zero

- **Found by:** A review of the project's records.
- **Symptom:** After an upgrade from format version 1, a half hour between two forecasts had no base load, and its headroom was sold.
- **Cause:** That version stores a gap as 0 W, and `PublishedLoads` read every stored value as published.
- **Fix:** It reads a stored 0 W of that version as missing, so the half hour takes the node's worst load in each direction.
- **Test:** `ForecastTest.gapThatFormatVersionOneStoredAsZeroIsMissing`, which fails without the fix.
- **Cost:** A forecast of exactly 0 W from that release also counts as a gap until it is published again, and fills there may be curtailed.
- **Open:** A cluster that already runs rules version 2 has rewritten such a gap as a published 0 W. Its state cannot tell the two apart,
  so only a new forecast for that half hour corrects it. `ForecastTest.gapThatFormatVersionTwoStoredAgainIsMissing` is the expected failure.

| Considered for the open case | Why it was not taken |
|---|---|
| Read each 0 W of format version 2 as missing | That release tells operators to publish zeros where they mean zero. Every such cluster would have firm fills curtailed at its upgrade |
| Do so only for a market that began under version 1 | Nothing in a market's state of version 2 records that |
| Rebuild the forecasts from the operations in the history | They stay on each shard that the market has been on, so this needs a migration across shards and a new operation. Not built |
