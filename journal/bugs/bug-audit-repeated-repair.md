# The audit accepted a repeated repair of a move

- **Found by** the [second reader](../review-of-later-checks.md) of the changed checks.
- **Cause:** a repair could remove a market that no shard owned, and could reinstate one on its owner, any number of times.
- **Fix:** `MoveAudit` reports the repair of a departure that the shard has already logged, and a reinstatement on the market's owner.
- **Tests:** three cases of `MoveAuditTest`, which failed without the fix.
