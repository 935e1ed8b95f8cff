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

The plan had five steps: a transport interface for the leader's stream; the relay and its links; the client's cell streams; one task for an entry's
responses; rounds of 20 ms and shorter margins. The first four were built and measured only together. The margins are unchanged.

## What each change gained

Three pinned cores, TLS, **200,000** devices, 100 clients, seed 7, 20 s after a warm-up of 35 to 45 s. The machine had a load of 35 to 50 on 32 cores, the JIT compiler
still took 75 to 130 ms/s, and each row is one run. CPU is in ms per second and node. "Network" is the event loop and the threads that compose responses.

| Build | Commands/s | Network | Whole process | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Gateway (e78cca99), rounds up to 40 ms | 10,000 | 147 | 703 | 38 | 81 |
| Relay, rounds up to 40 ms | 10,000 | 138 | 738 | 38 | 115 |
| Relay, rounds and entries at most 20 ms apart | 10,000 | 171 | 668 | 28 | 59 |
| Gateway | 24,000 | 156 | 721 | 46 | 94 |
| Relay, rounds of at most 20 ms (kept) | 24,000 | 199 | 875 | 32 | 88 |

No run had a violation or a refusal, and the energy served was equal to 0.01 points. The whole process is no measure of the relay: the followers' apply threads took
150 to 270, depending on whether the standby executed.

- **The relay alone saves about 10 ms/s at three nodes, which is within the noise. The study's 240 to 400 was a wrong guess for this rate.** The gateway's whole network
  share was only 150. Decoding and routing were about 30 of that, and the leader now pays as much for 100 small batches as it did for three merged ones.
- The relay's gain is elsewhere: a node's streams no longer [grow with the cluster](cost-per-node.md), each token has its own place in the leader's queue, and the client has one path.
- **The cap takes 10 to 14 ms off the median, and costs 30 to 45 ms/s of network CPU.** At 24,000/s the nodes' cores were 91% busy against 80%, so it probably lowers the highest
  rate until the engine shrinks. That rate, a herd and a million devices were not measured. The gateway with a cap was not run either.

## What remains

[The stages of a round](round-stages.md) has since built item 3 and the first half of item 4, and measured most of the others.

A profile of the relay at 10,000/s, on contended cores, gave 141 ms/s: TLS and socket writes 40, reads 30, composing responses 15, submitting batches 7, and the relay's own code under 10.
The cost follows messages, at 33 clients in each direction and round, and not commands.

1. Frames in place of gRPC between client and relay, and one poll in a round. The study measured 28 and 40 for these.
2. One pass over an entry for all subscribers. Each of 100 streams now visits the entry's index, and builds its own response.
3. A stage that starts when both peers have delivered. The fixed margins are 6.75 ms of the median.
4. A quote is built once, but serialized for each subscriber, and quote subscriptions go directly to each leader.
5. The gateway stream for other languages and HTTP still have a Java client inside, with a stream to every shard.

## What failed

- **An isolated relay kept its own shard's calls** until it stepped down: the longest wait was 1.9 s, against 1.1 s with gateways. A client that finds its relay cut off from one
  shard now leaves it for all. The worst of four isolations was then 1.1 s. A client with calls to that one shard only still waits for the step-down.
- **A leader that was elected but not ready would have been called in a loop,** once for each round trip and client. Attempts now follow the pace of a search for the leader.
- **The fault check lost sight of the gateway stream,** because it reached that only through the Java client. It now reads a second feed from it. Commands on that stream are
  covered only by `GatewayStreamTest`.
