# Paging a large settlement stalled its shard

- **Found by** an independent test of [the paging](bug-fleet-settlement-limit.md).
- **Showed:** with 516,600 open rows, `fleet` took 108 to 163 s to end, and commands waited up to 6.3 s.
- **Cause:** the pager halved the time up to the largest valid date, so it repeated the whole refused query at each level.
- **Fix:** it halves the time up to the longest horizon.
- **Test:** `SettlementPagerTest.emptyTimeBeyondTheHorizonCostsNoQuery`, which failed with the earlier split.
- **Limit:** a shard still lists a page's open rows under its lock.
