# Where the time goes at full size

## The question for separate machines

Twelve pinned nodes on one 32-core machine cleared the peak with a p99 of about 90 ms, and a herd with 17.7 s. Those nodes have equal cores, loopback for a network,
and one disk, so they differed by under 4 points of CPU and showed no tail. Do twelve one-core machines clear the same load over a real network, and do the slowest set the time?
Twelve servers are the target's least size. Three load hosts of eight cores send the load.

## Method

Twelve one-core, 4 GiB AMD EPYC virtual machines, 4 million devices, 100 clients, TLS and fsync. The network has a round trip of 2 ms, and is a tunnel that runs on each
machine's own core, so a packet costs more than on a physical network. Processors can differ by a factor of two. Each table is one run
[on several machines](../docs/benchmark.md#several-machines), [recorded once a second](../docs/benchmark.md#where-the-time-goes):

```sh
--devices 4000000 --seed 8102 --rate 40000 --warm-up-rate 20000 --warm-up-seconds 60 --duration-seconds 120 \
  --herd-start-seconds 60 --herd-seconds 10 --slot-boundary-seconds -1 --timeout-seconds 300
```

### The limits

These are computed from [the prototype's](data-plane-study.md) and the engine's measurements, which were made on loopback.

| Phase | Count | Limit |
|---|---|---|
| One command | A round trip to the leader, a round trip to a follower, and one fsync: 2 + 2 + 0.4 ms | 4.4 ms |
| CPU for one command | The engine's floor of 0.5 µs on two replicas, and 1.9 µs for transport, log and history | 2.9 µs |
| Fill the book | 4 million commands at 2.9 µs on twelve cores | 1 s |
| Peak | 40,000 commands/s at 2.9 µs on twelve cores | 1% of each core |
| Herd | 4 million commands need 1 s of the cores, so their arrival sets the time | 10 s |

## At `8600fdf6`

No violation and no undecided command. The shares are the mean percentage of a node's core, until 90% of the nodes had finished.

| Phase | Limit | Half finished | 90% | Last | Computing: markets; JIT and GC; other | Sending: the node; kernel and tunnel | Disk | Waiting: hypervisor; input |
|---|---|---|---|---|---|---|---|---|
| Fill the book | 1 s | 54 s | 55 s | 56 s | 40; 17; 6 | 11; 14 | 3 | 9; 0 |
| Peak, 40,000/s | 4.4 ms | p50 120 ms | | p99 885 ms | 24; 5; 5 | 15; 30 | 3 | 15; 2 |
| Herd, 400,000/s for 10 s | 10 s | 64 s | 68 s | 82 s | 36; 8; 5 | 14; 22 | 2 | 14; 0 |

The peak's figures are those of the median second; the worst second had a p99 of 5.5 s. The herd's commands had a p50 of 15.6 s and a p99 of 70 s.
One load host sent over 1% of its commands more than 10 ms late, by at most 144 ms. "Kernel and tunnel" is the core's busy time outside the node's process, and includes the recorder.

**The machines were busy, not waiting, and the tail is short.** No node was idle for more than 9% of any phase, and none waited measurably for its disk.

**Why the last were last.** The book fills at the pace of the clients' windows, so all nodes finish together. In the herd, the last node led no more commands than the mean
(474,000 against 488,000). It had the most steal time (18%, against 11 to 17), and its batches waited longest at the leader (5.7 s). It was already the slowest at the peak, with 337 ms
against a median of 61. So it was a slower machine with no reserve. Its 14 s are a sixth of the phase; the other 58 s above the limit are common to all nodes.

**What follows.** Each node needs less to do, in this order:

1. Packets. Sending, the tunnel and steal time are 60% of a core at the peak, against 29% on loopback. Even at 20,000/s the median was about 80 ms, so this cost follows rounds and clients, not commands.
2. The markets, on two replicas: 24% at the peak, and 36 to 40% when commands queue.
3. Compilation: 8 to 17% whenever a new kind of work begins.

### The same load on one machine

Twelve pinned nodes on an idle 32-core machine, seed 8101, with a slot boundary in the herd. Threads were sampled every 2 s, and finishing times were not recorded.

| Phase | Result | Leader; followers | Event loop and softirq | Raft and log | JIT | Idle or disk wait |
|---|---|---|---|---|---|---|
| Peak | p50 33 ms, p99 86 ms in the median second | 18; 17 | 29 | 9 | 3 | 20 |
| Herd | p50 3.4 s, p99 17.7 s | 47; 13 | 17 | 4 | 12 | 0 |

**Wrong guess:** that loopback shows the order of the costs. There the markets lead, and on separate machines the packets do.
