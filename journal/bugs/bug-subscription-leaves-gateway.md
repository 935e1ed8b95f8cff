# A subscription fell silent after it left a gateway

- **Found by:** A timeout of `LostMoveTest` on a busy machine.
- **Symptom:** A Java client's subscription delivered nothing more from some shards, and did not fail. 55f484b has the same code.
- **Cause:** The direct path opened streams only for the shards that were new to a subscription. One that began on a gateway knew them all,
  so it continued only on shards to which the client had sent commands directly.
- **Fix:** The direct path opens every shard's stream when it takes over an event subscription.
- **Test:** `GatewayPartitionTest.subscriptionThatBeganOnAGatewayContinuesDirectly`, which times out without the fix.
