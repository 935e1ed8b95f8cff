# A move separated the markets of an open switch

- **Found by** independent tests of the network's changes and of the operator's tools, as three bugs.
- **Showed:** 11 of 32 concurrent switch calls stayed pending. A new parent that had moved ignored a measured overload of 8 kW. A recovery left a reservation of 22 kW for a switch that no longer existed.
- **Cause:** a switch needs its markets on one shard in every tick, but only its calls checked that. Each call took the common ancestor away from any other switch.
- **Fix:** the source shard refuses a move of only some markets of an open switch. A second switch moves its own markets to the shard of the first, and a rebalance leaves them in place.
  `SwitchPlacement` has the rule.
- **Wrong guess:** that the refusal is enough. A recovery can revive a switch whose end it has lost, after one of the markets has left, and 0.3.0 stored such states too. The leader now moves those markets
  together again, and ends a reservation that the feeder's own record does not have. `audit` fails on both states.
- **Tests:** `TreeStructureTest`, `LostMarketTest`, `SwitchApiTest.secondSwitchJoinsTheShardOfAnOpenOne`.
- **Cost:** all open switches through one ancestor share a shard, and a second one may move its feeder, which pauses it briefly.
