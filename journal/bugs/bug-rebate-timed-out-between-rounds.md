# A rebate ended while the rounds were still paying it

- **Found by:** A tester, who gave a tree on three shards and a tree on one the same lone order, across 125 narrow tranches.
- **Cause:** Each edge takes a round, and a claim ended 15 s after its trade. The later rounds still saved money, which became supply spread.
- **Fix:** Each transfer restarts the timeout of the feeder's claims in its slot and direction. A cancelled order, and so a transfer of its device, waits for those rounds.
- **Wrong guess:** to restart it only for the claim that gets the energy. An order that fills in two steps has two claims, and the older one timed out behind the newer.
- **Second fix:** A round now [spans](../supply-rebates.md#spans) any number of edges, so the rebate also arrives within 10 s.
- **Test:** `RebateTest.rebateAcrossManyEdgesIsPaidWithinTenSeconds`, which was an expected failure. It replaces the same test with 150 s. A fifth of the seeds of `LoneTradePropertiesTest` have 30 tranches.
