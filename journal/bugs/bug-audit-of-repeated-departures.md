# The audit failed a market that left a recovered cell twice

- **Found by** an independent test of forced recoveries that miss moves.
- **Showed:** `audit` reported "arrives on shard 1 twice, or without a departure" for a correct cluster.
- **Cause:** a shard logs one repair for a market, with its newest move. The first arrival consumed that repair, so the second had no departure.
- **Fix:** a repair also covers that shard's earlier moves of the market. Each may arrive once, and only while no shard owns the market.
- **Test:** `MoveAuditTest.acceptsEachLostDepartureOfAMarketOnce` fails without the fix. The logs of two failed runs, with 8 and 2 violations, now pass.
