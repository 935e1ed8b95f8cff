# Markets never resumed after the recovery of a second survivor

- **Found by** an independent test of replicas.
- **Showed:** one node was force-recovered twice and died. After another node's forced recovery, the cell's markets still reconciled after 75 s and filled nothing.
- **Cause:** each recovery added the market time to a link's version. The peers had seen two such skips and the second survivor made one, so they dropped its messages as stale.
  Forecast versions and correction periods skipped in the same way.
- **Fix:** those three counters continue from 32,771 times the market time in milliseconds, however many recoveries were lost. That exceeds the skips in stored data.
  They rise by at least one second's worth, about 33 million. Quote versions skip as before: no peer orders them, and they must stay below 2^53.
- **First attempt:** a bound from market time alone repeated versions when a shard was recovered twice under a stalled clock, and two tests of random rollbacks failed. The bound now adds the old version's remainder.
- **Test:** `RecoveryTest.marketTradesAlthoughTheFirstSurvivorWasRecoveredTwice` was an expected failure, and passes unchanged. It was not repeated on real processes.
- **Cost:** after a recovery these versions have 56 bits instead of 41.
- **Limit:** the second survivor's market time must be later than at the lost recoveries, by up to a second for each.
