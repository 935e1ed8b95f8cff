# What one node holds as the cluster grows

## Problem

No node's cost may grow with the cluster. [gateways.md](gateways.md) saw 24 nodes saturate at 10,000 commands/s, but nobody had counted what grows.

## Method

`bench --nodes N --devices 12000N --rate 100N --clients 30 --quote-clients 1`, unpinned on 8 cores, without TLS. After the warm-up, `ss -tni` gave
each node's sockets and the data segments that it sent in 8 s, and `jcmd GC.class_histogram` its live streams. One run for each size.

## Counts at 3d99f717

| For one node | 3 nodes | 6 nodes | 12 nodes | Law |
|---|---|---|---|---|
| Trading streams that its gateway opens | 3 | 6 | 12 | N |
| Trading streams that its leader serves | 4 | 7 | 13 | N + quote subscribers |
| gRPC connections to and from other nodes | 8 | 14 to 16 | 26 to 29 | 2N + 2 |
| Peer connections | 4 | 10 | 22 | 2(N − 1) |
| Client connections | 31 | 29 to 31 | 28 to 31 | Every client |
| Segments/s on gRPC connections between nodes, mean | 202 | 211 | 246 | Commands, and 4N for ticks |
| Segments/s on peer connections, median | 249 | 246 | 248 | Constant |
| The same on the node that leads the supply point | 270 | 298 | 370 | 11 for each node |

- Every node had a peer connection to every other, because a gateway asks each leader's node for a token.
- At this low rate a batch holds one command, so the segments follow commands. At the peak each stream has a message in every round, in both directions: 2N for each node.
- Every client connects to every node, because its subscription opens direct streams before it changes to a gateway. The connections then stay idle.

These were read from the code, and not counted:

| Call | Cost | On which node |
|---|---|---|
| `GetClusterStatus` | N requests, and N idle connections afterwards | The one that is asked |
| A change of the control state | N requests that announce the version | The one that is asked |
| The long poll for control changes | One request in 5 s for each node | The three nodes of the control shard get N |
| `GetRoutingTable` | One call in 5 s for each subscribed client. The answer is empty unless the version has changed, and then lists every node and market | The client's first seed |
| The market clock | At most four peers, once a second | Every node |

The trading path is the only part that grows at the rate of rounds. [cell-relay.md](cell-relay.md) removes it. The others cost a message for each node
every few seconds: at 1,000 nodes, 200 requests a second on the control shard's nodes.

## Counts with the cell relay

| For one node | 6 nodes | 12 nodes | Law |
|---|---|---|---|
| Trading streams that it opens | 0 | 0 | |
| Trading streams that its leader serves | 31 to 32 | 31 to 32 | One for each client |
| Client streams that it relays | 9 to 11 | 7 to 16 | A third of the clients |
| gRPC connections between nodes, or to itself | 2 | 2 to 3 | Constant |
| Peer connections | 10 | 15 to 22 | Those of the clock, of control changes and of status calls, which stay open |
| Client connections, except on the first seed | 10 to 13 | 8 to 21 | |
| Segments/s on peer connections, median | 387 | 381 | Constant |
| The same on the node that leads the supply point | 423 | 485 | 10 for each node |

Every client still asks its first seed for the routing table, so that node has a connection from each.

## A tree for control traffic

At 969 nodes, loading, `SetParameters` and backup [failed](real-machines.md#a-thousand-machines). Reading the code gave five places in which one node talks to all.
Each first contact costs a TLS handshake on the event loop that also runs Raft.

| Path | Before | Now |
|---|---|---|
| Status, and the announcement of a version | One node asks N | Up to 16 groups, each through a delegate that splits its group again |
| The long poll | Each node of the control shard sends every change to N/3 nodes. `BeginLoad` lists every market | Each node polls its parent, which has at most 16 children |
| After a change of parameters | Every leader reads the control shard at once, with an entry each | The reads go through the parent, and its children share them |
| Backup, pause and resume | The first seed forwards a call to each node | The operator's host calls each node, after 32 handshakes at a time. It falls back to forwarding for a node that it cannot reach |

Three details were needed:

- A delegate is probed before it gets its group, because the group's timeout must cover every level below. After a failed probe the next attempt probes eight times as many nodes.
- A node refuses its children's polls once its own have not reached the control shard for 10 s. Otherwise one node that is cut off would hide a revocation from its whole subtree.
- A delegate waits for an announced version before it passes the announcement on, because a node that has missed the version fetches it from the announcer.

`ControlTreeTest` counts 300 nodes with real sockets and no shards: no node has over 36 peers for a status, an announcement, a change or simultaneous reads.

51 processes with TLS on five cores, `examples/small-network` and an election timeout of 3 s, in one run each. `ss` counted the peer connections that carried data during each command, on the node that had most.

| Command | Before | Now | Time now, s |
|---|---|---|---|
| Idle for 12 s | 45 | 27 | |
| `cluster status` | 75 | 28 | 5.3 |
| `cluster load` | 100 | 40 | 12.1 |
| `parameters` | 100 | 37 | 4.5 |
| `cluster backup` | 85 | 33 | 8.7 |
| `cluster pause` | 84 | 32 | 5.6 |

The counts include both directions, so 100 is every peer. The median node had 12 to 15 with either build. No command became clearly faster at this size: before, the five took 3.5, 8.7, 3.3, 11.6 and 7.1 s.

### What still grows

- A starting node asks all three nodes of the control shard, so each keeps an idle connection from every node. Asking the parent would let a node start with an older list of tokens.
- A status has a row for each node, and a routing table one for each node and market.
- An enrolment after the load asks every shard's leader whether it has the device. So does the census after a forced recovery.
- `audit`, `bench` and a gateway hold a connection to each shard, as any client of the whole cluster does.

None of this has run on over 51 processes.
