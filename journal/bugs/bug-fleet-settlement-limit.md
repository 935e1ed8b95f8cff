# `fleet` wrote no result beyond 500,000 settlement rows

- **Found by:** An independent test of the clients.
- **Symptom:** With 600 feeders and 860 slots on one shard, `fleet` exited with 2 and wrote neither file.
- **Cause:** It read all settlement in one query, which a shard refuses above 500,000 rows.
- **Fix:** `SettlementPager` halves a refused period. Pages with open slots must cover the same events, or the read is repeated.
- **Test:** `SettlementPagerTest`, which fails without the halving.
- **Limit:** If the last day and the open slots alone exceed one page, and trade during each of 20 reads, `fleet` still exits with 2.
