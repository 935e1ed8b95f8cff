# Paging a large settlement stalled its shard

- **Found by** an independent test of [the paging](bug-fleet-settlement-limit.md).
- **Showed:** with 516,600 open rows, `fleet` took 108 to 163 s to end, and commands waited up to 6.3 s.

| Cause | Fix | Test |
|---|---|---|
| The pager halved the time up to the largest valid date, so it repeated the whole refused query at each level | It halves the time up to the longest horizon | `SettlementPagerTest.emptyTimeBeyondTheHorizonCostsNoQuery`, which failed with the earlier split |
| The shard built and sorted every open row under its lock, and refused the query only afterwards | Under the lock it only copies the accounts, as arrays of longs, and stops at the row limit. It refuses before it builds any open row, and otherwise builds one slot at a time | `SettlementTest.copyKeepsItsRowsWhileTheLedgersChange` and `copyStopsAtTheFirstLedgerBeyondItsLimit`. They use the new method, and no test measures the time under the lock |

The first fix alone did not pass the reproduction. With both, in one run on three cores, `fleet` took 14 s, the slowest command 0.16 s, and no leader changed.

## Other reads under the lock

| Read | Cost |
|---|---|
| Locating up to 4,096 devices, and an enrolment's search for duplicates | They described every fill of every order of each device. They now take constant time for a device |
| Market lists, device counts, a home's devices, queued power and metrics | They already release the lock every 0.5 ms |
| One market, its devices, or one device | Bounded by that market |
| The load counters for balancing | One pass over an array column for each device. Not changed |
| Subscribed quotes | One pass over the slots of each subscribed market for each tick. Releasing the lock between markets would age the quotes. Not changed |
