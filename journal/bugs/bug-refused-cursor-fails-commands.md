# A refused cursor failed its token's commands

- **Found by** an independent test of the connectors.
- **Symptom.** While `GET /v1/events` got 410, the token's commands on that node got 410 too, which tells a client not to retry. Half of them had not executed.
  In the other direction, a read-only token's denied command ended its event subscription.
- **Cause.** A token's first subscription shares the streams of its commands, and `ShardStream` gave a stream's final status to both.
- **Fix.** `PERMISSION_DENIED` fails only the commands. A rejected token and an overload fail both. Any other status fails only the
  subscription with which the stream was opened, and the commands are sent again.
- **Tests.** `GatewayStreamTest.refusedCursorFailsNoCommandOfItsToken` and `deniedCommandDoesNotEndTheSubscriptionOfItsToken`. Both failed before the fix.
