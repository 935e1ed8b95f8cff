# Gateways and rounds

## Problem

With 100 independent clients, three pinned cores decided 3,000 to 6,000 commands/s each, a tenth of what two clients got
([many-clients.md](many-clients.md)). Each client had a stream to each shard, so a batch held a few commands, and each stream read
the whole history from disk to find its own events. The cost followed clients times shards, not commands.

## Design

| Part | Kept | Alternative, and why not |
|---|---|---|
| Where to merge | A gateway on every node, with one stream to each shard | A separate tier only: three-node clusters would need more machines. Nodes without shards become that tier once there is one for every four others |
| The gateway's routing | The Java client itself, so retries, moves and leader changes are written once | A byte-level relay would save a decode and an encode. Receiving requests takes 4% of a node in all |
| Its identity | A token that each leader's node issues over the peer port. The gateway checks the caller's scope | Forwarding each caller's token (2af2bce): streams again number tokens times shards |
| Events | Each entry's records are indexed once in memory, and all feeds share a shard's stream | A history reader for each feed, which remains for those that lag |
| Quotes | Read and encoded once per tick | Once per subscriber |
| Timing | Common rounds of 10, 20 or 40 ms, with the phase from market time. Each response says when the batch should have left | Independent timers wait half an interval at each of three hops |
| Large clients | Direct above 800 commands/s per shard, and back below 400 | Always a gateway: a second pass over batches that were full already |

The thresholds are estimates: 800 commands/s is 32 commands in a 40 ms round. They were not swept.

## What each step gained

Three pinned cores of a virtual machine, a million devices, 100 clients, TLS. Rates are for the cluster. Each row is one run, and the
two machines differ, so small differences mean nothing. Merging, dispatch from memory and rounds were measured only together.

| Build | Rate | Result |
|---|---|---|
| 1a2d0ab | 9,000 to 18,000 | The highest with a p99 of 100 ms |
| Gateways, dispatch and rounds (91c5cbc) | 45,000 | p50 98 ms, p99 164 ms, for 60 s; followers 494 entries behind |
| A long tick in its own entry, same machine | 45,000 | p50 about 92 ms and p99 about 155 ms, until the followers lag: little or no gain |
| The same, on the faster machine | 45,000 | p50 60 ms, p99 115 ms, in a step of 2 s |
| The same for 100 s | 30,000 | No refusal; followers 36 entries behind |
| The same for 100 s | 45,000 | 248,059 refusals; followers 1,884 entries behind |
| With a [standby replica](standby-replica.md) from 60% CPU | 45,000 | No refusal, p50 83 ms, p99 207 ms |
| Rounds on one clock (afd8033), two machines | 12,000 | p50 72 and 75 ms became 48 and 51; p99 133 and 132 became 101 and 123 |
| The same | 45,000 | p50 83 and 84 ms became 68 and 62; p99 174 and 171 became 182 and 146 |

A run of 60 s overstates capacity. Followers apply at low priority, and only at a lag of 500 entries does a leader yield to them.

## Where the time goes now

At 45,000 commands/s, a pinned node spends 58% on applying three replicas, and 23% in the network thread. Commands are only 25 of those
58 points. The rest follows time and markets, not commands: ticks 14, queue scans 8, messages between markets 8. On one-core virtual
machines at 3,300 commands/s each, the network thread takes 30 to 36%, and the JIT compiler still 4 to 11% after five minutes.

We guessed that the transport was the whole gap. Once it shrank, the first version of relief took 38% of a node with no commands at all
(since budgeted), and supply slices added to each tick. The next gains are in the price round, and in fewer writes to sockets.

## What failed

- **The rounds were out of phase.** Sequencers read a clock that starts with the process, and senders were given the same numbers as
  `System.nanoTime`. We blamed slow machines, and doubled the margins, which only added 4 ms. An alternating comparison with 1a2d0ab on
  an idle machine exposed it: at 36,000 commands/s and 400,000 devices, CPU per command fell from 78 to 50 µs, but p99 rose from 80 to 126 ms.
  A second comparison had only the gateways' half of the fix (eccf97d): 81 against 53 µs, p50 39 against 85 ms, and no difference in p99.
  In both, filling the order book took about twice as long as with 1a2d0ab. With the whole fix (52442dc), the medians of three runs of only 15 s
  were 82 against 55 µs, p50 41 against 47 ms, and p99 98 against 96 ms.
- **A true gap was retried for ever,** after the fix for the overtaking gap below. Only an earlier *submission* justifies a retry.
- **A window of 128 commands.** Two fills of the order book on cold nodes timed out after 30 s. With 512, six of six passed; the cause is not proven.
- **A gateway on each of 24 nodes** used 85 to 90% of every core at 10,000 commands/s. Six dedicated ones brought the mean to about 60%.
- **Falling back too soon.** In an overload every gateway is slow. Clients that left at once opened direct streams, and the overload
  fed itself. Timeouts now double with each failure, and a refusal halves the window.
- **Leaving before the next gateway answers.** While one cell had no majority, the other cell's commands waited up to 5.3 s in
  the fault check. A client now keeps its gateway until another reports no silent shard, and stalled commands leave the window.
- **A gap overtook its cause.** A gateway reported an overload on another thread than the next command's sequence gap, so the client
  passed the gap to its caller. Only the benchmark's checker at 4 million devices saw it.
- **A slow subscriber cost a whole quote each tick,** 9.5% of an overloaded node. The complete encoding is now shared too.
- **Leadership transfers at 100% CPU.** On twelve machines, two collapses began within seconds of a transfer that left one node with two leaders.

## Open

- On twelve machines the herd's p99 was 71 to 106 s in three builds, against 72 s for 1a2d0ab. Two clients gained nothing.
- A leader's fair queue sees a gateway as one client. A herding client usually goes direct by its rate, but until then it shares its
  gateway's queue with others.
- A gateway reaches its own node's leader through a socket, and a decision crosses both hops twice if the client also subscribes to events.
- Over 48 shards without dedicated gateways, clients go direct, as in 1a2d0ab.
