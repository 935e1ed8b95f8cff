# A partitioned leader cost 5 s through a gateway

- **Found by:** The project's fault check, with waits of 6.5 s through a gateway against 2.1 s directly.
- **Causes:**
  1. A client left a gateway only after 1.3 s of shard silence, doubling to 5.2 s, and for another that could be cut off too.
  2. A deposed leader kept its clients until its vote was on disk, which slow writes delay by seconds.
  3. A client without a leader accepted the claim of an older term, and could return to the gateway that had just failed.
- **Fix:** A gateway lists the silent shards for which it finds no leader that a follower confirms. The client asks those shards itself, and goes
  direct if the gateway still lists one 0.2 s after the client found its leader. A replica ends its term before it writes the vote.
- **Wrong guess:** That a leader's own claim proves it reachable. An isolated leader names itself for 1.4 s, which left waits of 2 s.
- **Tests:** `GatewayPartitionTest`, `ShardLeaderTest` and `BlockedVoteTest`. Each fails without its fix.
- **Cost:** The field `unreachable_shard_ids`. With a node that lacks it, a client leaves after 5.2 s.

`fault-check --nodes 3 --faults 50 --standby --seed 2109 --rate 500 --kinds PAUSE_LEADER,ISOLATE_LEADER,BLOCK_LEADER_INPUT,BLOCK_LEADER_OUTPUT`,
once each on a saturated 32-core machine. The figures are the longest wait on either path, in ms.

| Fault | Before | After |
|---|---|---|
| `PAUSE_LEADER` | 1,636 | 1,330 |
| `ISOLATE_LEADER` | 5,475 | 1,219 |
| `BLOCK_LEADER_OUTPUT` | 5,421 | 1,448 |
| `BLOCK_LEADER_INPUT` | 2,927 | 1,210 |

An election takes about 0.85 s. A client whose gateway is on the failed node waits about half a second longer.
