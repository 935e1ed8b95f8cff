# The supplier's check missed trades on the previous curve

**Found by** three seeds of the mixed simulation on release 0.3.0, which reported a wrong amount for the supplier. All three were faults of the check.

In each, a queued trade executed 250 ms after a publication, before the new curve had reached its feeder. The check then treats the period as inexact, but it recognized only a fill with exactly one old price, on several shards.

| Seed | Trade that it missed |
|---|---|
| 3,012,913 | A pending release |
| 2,420,092 | A fill across two old tranches |
| 2,314,450, with `SWITCHES,TRANCHES,NETWORK_CHANGES,RECOVERIES,SELLS` | A fill at its home's cost floor, in the first tick on one shard |

**Fix.** `MoneyChecker` also compares what each input adds to the supplier's account, and accepts a mean price that only the previous curve spans. On one shard it does so for one tick.

**Test.** With this change alone, the three seeds pass on the commit of 0.3.0. Later rules have shifted them.

**Open.** `RENT` in seed 2,405,170 is not repaired. The check stops excusing a lost purchase of relief at a recovery's confirmation, and that loss was posted 250 ms later.
