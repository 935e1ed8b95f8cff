# A refused call had changed the cluster

- **Found by** an independent test of the control plane. The token case was found by reading the other calls with several steps.
- **Symptom.** An add-feeder with a mistyped year got 400 and created the feeder. The next `cluster start` waited 300 s for its
  quotes, and stopped every node. A token creation whose first answer was lost got 400, although the token existed.
- **Cause.** Only the feeder's shard checked the base load, after the placement had been committed. Each attempt at a token drew a new secret.
- **Fix.** The base load is checked first, and any failure after the placement is a 503 that asks for a repeat. `cluster start` and
  `cluster load` warn about a feeder that its parent does not list, and do not wait for it. A ticket of the control service carries the
  random bytes of the secret, which are not stored, so every attempt returns the same token.
- **Tests.** `AddFeederTest` and `ChangeOrderTest.retryOfATokenCreationReturnsTheSecret`. All three cases fail without the fix.
- **Cost.** One reading of the clock for each new feeder.
