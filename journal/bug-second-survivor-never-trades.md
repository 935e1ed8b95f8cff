# Markets never resumed after the recovery of a second survivor

- **Found by** an independent test of replicas. It is **open**.
- **Showed:** one node was force-recovered twice and died. After another node's forced recovery, the cell's markets still reconciled after 75 s and filled nothing.
- **Cause:** each recovery adds the market time to a link's version. The peers have seen two such skips and the second survivor makes one, so they drop its messages as stale.
  Quote and forecast versions and correction periods skip in the same way.
- **Not built:** a floor from the market time must rise faster than a repeated skip, and overflows. A floor from the recovery count must exceed the skips that
  stored data has, about 2^41 each, and overflows too. A fix needs a smaller skip for all four counters, or a link that adopts the version that its peer has seen.
  Both change the rule that keeps stale allowances out, and the bug itself causes no overload.
- **Test:** `RecoveryTest.marketTradesAlthoughTheFirstSurvivorWasRecoveredTwice`, an expected failure. With one recovery of the first survivor, the same steps pass.
