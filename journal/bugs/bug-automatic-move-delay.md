# A successful automatic move delayed the market's next one by 10 minutes

- **Found by** an independent test of the operator's tools.
- **Showed:** after an automatic move, the operator moved the market back. Offsetting fills that were then cancelled stayed firm for the 74 s observed.
- **Cause:** `DeadlockMovePlanner` kept its retry delay after a success.
- **Fix:** the delay ends when the market is assigned to the planner's shard.
- **Test:** `DeadlockMovePlannerTest.successfulMoveDoesNotDelayTheNext`, which failed without the fix.
