# False replies during a move

- **Found by** an independent test of the control plane.
- **Symptom.** "Already enrolled" on the device's own feeder, in 18 of 2,593 calls. `GET /v1/markets` omitted a market and named no
  unavailable shard, in 129 of 2,178 lists.
- **Cause.** The old shard found the device on the new one. The shards' lists are cached separately, so a moving market can be in neither.
- **Fix.** An id on the operation's own feeder is no duplicate, so the shard reports the move and the client follows it. A market of the
  routing table that no list has is reported as unavailable, together with its shard.
- **Tests.** `MovedFeederEnrolmentTest`, which fails without the fix, and `MarketCacheTest`, which tests methods that the fix added.
- **Cost.** For about a second after a move or a new feeder, the dashboard can show that market without data.
