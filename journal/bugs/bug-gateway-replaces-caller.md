# The gateway stream replaced its caller's identity

- **Found by** an independent test of the clients, as three bugs.
- **Symptoms.**
  - An aggregator placed and cancelled orders of any device, if its `GatewayService.Trade` request had no `feeder_ids`.
  - Hundreds of commands of a revoked token executed up to 10 s after every node had confirmed the revocation.
  - 12,288 commands for another aggregator's device made that owner's cancel time out.
- **Cause.** A gateway forwarded all its clients' commands under one internal token for all devices. Ownership depended on the nullable
  `Command.requiredOwner`, which `DeviceSequencer` dropped in a copy. All clients also shared one session, with one queue for each device.
- **Fix.** The gateway forwards under the caller's token, as HTTP does, so the leader checks every command, and queues each token separately.
  The internal tokens, their request between nodes, and the gateway's own check are deleted. `Command.withSequence` replaces the constructor that lost the field.
- **A wrong guess.** We expected that to end a revoked token's commands. The test paused the shards, and the commands then waited in the leader's queue,
  which checked the token only on arrival. That was so on every path. The sequencer now checks it again as a batch enters the log.
- **Tests.** `RequiredOwnerTest` and `CommandAccessTest`. The latter crosses eight routes, with and without a feeder id, with seven tokens and two kinds of device.
  `RequiredOwnerTest` and the cases for the revocation and for the blocked device failed before their fixes.
- **Cost.** A gateway has a stream for each token and shard, where it had one for each shard. [Gateways](../gateways.md) had rejected that for its cost,
  before Java clients moved to the relay. `NodeRequest.gateway_node_id` is gone, so a gateway of 0.3.0 cannot reach a newer leader; the upgrade pauses trading anyway.

The load was 100 tokens with a gateway stream and its events each, and 7,500 cancels/s in batches of three. Three nodes and the generator shared four cores of a busy machine.
Each run measured 15 s after 25 s, and the builds alternated. The later build also has TLS between peers and other fixes, so this is not the cost of this fix alone.

| Build | Cores used by the nodes | p50, ms | p99, ms |
|---|---|---|---|
| 0.3.0 | 2.54, 2.14, 2.51 | 21, 14, 20 | 60, 54, 66 |
| 13dacb40 | 2.78, 2.77, 2.94 | 35, 34, 31 | 92, 100, 104 |

It was not measured with many cells, where the streams of a gateway grow with its tokens times the shards. Sending through each cell's relay is the untried remedy.
