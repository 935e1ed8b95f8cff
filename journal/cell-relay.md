# The cell relay

## Problem

A gateway was a whole Java client inside each node ([gateways.md](gateways.md)). It decoded each command and event, routed it, encoded it again, and reached every
leader of the cluster over gRPC, its own too. So a node's streams grew with the cluster ([cost-per-node.md](cost-per-node.md)), a decision crossed each hop twice,
and the Java client had two implementations of queues, retries and overload, with a policy that changed between them. The [study](data-plane-study.md) put this at
240 to 400 ms of CPU in each second.

## Design

The Java client speaks only the direct protocol. Its calls to the shards of one cell share one gRPC stream to any node of that cell, whose relay passes the
encoded `TradeRequest` and `TradeResponse` messages to and from the leaders.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Who finds the leader | The relay, from its own replica. It ends a shard's calls when the leader changes | The client names the node: the relay is simpler, but 100 clients probe three replicas every 15 ms during an election, and a client that cannot reach the new leader stops |
| Who checks rights | The leader, which looks up the hash of the caller's token. The relay checks the token too | A token for each gateway: the leader's fair queue sees a third of the clients as one, and each node needs a connection to every other |
| A lost frame | Frames are numbered. A gap or a silence ends the link's calls, and the client repeats, as after any broken stream | Retransmission: the client has that logic already |
| A slow reader | Each call has a window of bytes, which the relay renews while the client reads. The leader keeps only a cursor, as for a direct stream | Closing the subscription and resuming: the relay would have to parse events |
| Large clients | The relay too, since it costs a copy | A threshold, and a change of path that keeps each device's order |
| Other languages | `GatewayService` stays, as the tier that serves a whole cluster at one address | |

## Steps

1. A leader's stream writes to an interface, of which a gRPC call is one implementation. No behaviour changes.
2. The relay service and the peer links.
3. The client's cell streams. The gateway stream, its queue, the path policy and the router go.
4. One task composes the responses of an entry, so that they leave in one frame.
5. Rounds of at most 20 ms, and shorter margins.
