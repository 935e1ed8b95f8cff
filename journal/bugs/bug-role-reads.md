# Two roles could read too little and too much

- **Found by** an independent test of the clients.
- **Symptom.** A read-only token was denied moves, loads and CPU times. An aggregator read all parameters with `GetShard`, although HTTP refused them.
- **Cause.** Every call of `Rebalancing` required an operator. `GetShard` checked no role, because OpenADR read the slot length from it.
- **Fix.** Both follow the table of roles. OpenADR calls `GetSlotParameters`, which returns the slot length and the horizon only.
- **Test.** `TokenReachTest.readOnlyTokenReadsMovesAndAnAggregatorReadsNoParameters`.
- **Cost.** An aggregator's `getShard`, `listShards` and `getParameters` fail as `PERMISSION_DENIED`.
