# Metrics for alerts

## Problem

The metrics described replicas only. Nothing could page an operator for supply that runs out, a derating that stays pending,
or a replica that waits for a dead peer.

## Decisions

The alternatives were reasoned about, not built.

| Question | Choice | Rejected |
|---|---|---|
| Series per market? | Counts per shard, and a series only for each supply point | Two flags for 9,312 markets are 18,624 series that move with every election |
| Who reports a market? | Its leader, at the scrape, releasing the lock every 0.5 ms | Every replica: three times the scans, and a stale follower alerts |
| Curtailment | Counted only while leading | On every replica, the replay after a restart would alert on old events |
| Latency | One sample per batch | One per command adds work to the order path for the same quantile under load |
| A shard with no leader | The number of shards minus the number of leaders | `leader == 0` is silent when all three replicas are down |

Rules aggregate away `instance`, so a change of leader does not restart their `for`. Each rule has a promtool case in which it
is silent and then fires. Those cases invent their input, so a cluster test also checks that a running node exports every name
in the rules.

Prometheus 2.42 also scraped three TLS nodes with these rules. Killing one made only `GridmarketNodeDown` active. Restarting a second
with an empty disk added both leader alerts, `GridmarketReplicaNotReady` and, for its four replicas, `GridmarketReplicaWaitsForOperator`.
