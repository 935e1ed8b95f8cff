# The stages of a round

## Problem

At 10,000 commands/s on three one-core nodes, the work outside the markets took 30% of each core, and a command spent 7.4 ms of its 28 ms in two fixed margins.
The aims were 15% and a p50 and p99 of 25 and 50 ms.

## Method

`bench --tls --devices 1000000 --clients 100 --generator-cores 4`, with fresh seeds, on three pinned cores of a shared 32-core virtual machine whose load was 25 to 95.
Equal runs differ more than most changes gain, so a temporary switch alternated the settings every 5 to 10 s **within one run**, and the first 1.5 s of each period were
dropped. Latencies are those of the median second. CPU is in points of one core, from each thread's `schedstat`; "outside" is all but the apply threads, snapshots, the compiler and the
collector. The engine became faster between the runs, so compare rows only within a table.

## Where the cost is

At `8600fdf6` and 10,000/s, a node has these counts in each round of 20 ms:

| Client messages, in and out | Peer segments sent | Bare TCP acknowledgments, in and out | System calls | Context switches | `fdatasync` |
|---|---|---|---|---|---|
| 25 and 26 | 8 | 12 | 203 | 67, of which 18 on the event loop | 2.2 |

The segments were counted after the first change below. The profile is flat: no Java method has 0.2 points, and 97% of the event loop's samples are outside the interpreter and the first compiler's code.
The markets probably evict each client's objects between two rounds.

| Part | Points |
|---|---|
| Socket calls and waking the event loop | 5.8 |
| The relay, admission and responses, with their protobuf messages | 4.5 |
| gRPC and HTTP/2, with their buffers | 3.8 |
| The rest of Netty | 3 |
| TLS, which was already BoringSSL | 1.8 |
| The log and its fsyncs | 3.5 |
| Raft's other threads and the sequencer | 5 |
| Quotes | 1.5 |

The event loop takes about 135 µs for each further round trip of a client, however few commands it has. The kernel and TLS are about 50 of that, which gives
**a floor of about 11 points** with the fsyncs, for 33 clients and rounds of 20 ms.

## Each change

| Change | Rate | Without | With |
|---|---|---|---|
| The relay forwards when 98% of its requests have usually come, and the leader proposes when every relay has done so | 10,000/s | 8.6 ms from the client to the proposal | 4.0 ms |
| A late shard no longer splits the next round's responses. It was switched with the row above | 30,000/s | 1.26 responses for each request | 1.02 |
| The leader waits up to a quarter of a round for a relay that is due | 50,000/s on loopback | 2.5% of batches miss their round | 2.2%, which is no gain |
| The same with relay frames delayed by 3 ms, and 200,000 devices | 30,000/s | 43% miss; p50 45, p99 86 ms | 3% miss; p50 36, p99 75 ms |
| Apply threads at nice 5, below the network and the log | 36,000/s | The event loop waits 32% of the time; p50 45 ms | 18%; p50 37 ms; the same p99 |
| The sequencer runs on the event loop. Not paired | 10,000/s | 1.3 points and 135 switches a second, on its thread | About 0.7 points |
| One encoded response for all subscribers of the same markets' quotes. Not paired | 10,000/s | 1.5 points | 1.1 |
| A market keeps its list of prices until one changes. Not paired | 10,000/s | 1.0 | 0.8 |
| A stream looks its token, rate limits and counters up once | | | Under 1 point, which no run could resolve |
| An empty event batch allocates no buffer or builder | | 4,476 bytes for a batch | 3,628 |

The split was a bug: sending a response cleared the record that other shards owed an answer, also for a request that had just been forwarded.

## The length of a round

| Round | 10,000/s: p50, p99, ms | Outside | 55,000/s: p50, p99, ms | Event loop and log |
|---|---|---|---|---|
| 20 ms (kept) | 23, 47 | 25.5 | 32, 77 | 26.6 |
| 30 ms | 29, 53 | 20.6 | 41, 87 | 22.3 |
| 40 ms | 36, 71 | 17.4 | 50, 98 | 19.8 |

Short rounds are better while the core has idle time. The cap of 20 ms was suspected of a p99 of up to 1.9 s at 45,000/s. At `8600fdf6` and that rate:

| Round | p50, p99, ms | The worst second's p99 in each period | Outside | Idle |
|---|---|---|---|---|
| 20 ms | 56, 140 | 143, 381, 885, 272, 208 | 32.5 | 1 |
| 40 ms | 63, 147 | 219, 1,466, 387, 228, 145, 166 | 25.2 | 8 |

So the cap is not the cause: outliers come with both, while one node has no idle time. It does cost 7 points, and on virtual machines packets cost more. A node now returns to 40 ms
while its cores are over 90% busy by the kernel's counters **and** its entries wait over 15 ms. Utilization alone would count snapshots and followers, which delay nothing. This was not run on virtual machines.

The first rule for leaving the long rounds used the whole latency of an entry. That includes its own tick and price round, and one node kept long rounds for about 15 s at 75 to 85% CPU. It now uses only the wait.

## What did not help

| Attempt | Result |
|---|---|
| One poll in a round: the event loop sleeps from the first request until the forwarding time | 315 fewer switches a second, but only 0.6 points at 10,000/s, and none at 55,000/s. It also hides the arrival times by which clients are paced |
| A scheduler slice of 0.1 ms for the network and Raft threads | The commit's p99 fell from 29 to 18 ms, but p50 and p99 of commands did not improve, and were worse at 36,000/s. It needs native code |
| A relay that waits for 99.7% of its requests | No fewer misses at 50,000/s: the margin was already near its maximum |

## What stands in the way

The start (`8600fdf6`) and the end (`45a02e41`) alternated, with the same seeds, in steps of 22 s after 40 s of warm-up. **The later build also has a faster engine,** which explains much of its p99.
No run had a violation or a refusal, and the energy served was equal to 0.05 points. These latencies are over the whole step.

| Rate | Build | p50, ms | p99, ms | Outside | Segments to clients a second, with bare acknowledgments both ways |
|---|---|---|---|---|---|
| 10,000/s | Start | 30, 30 | 76, 80 | 29.0, 29.1 | 2,040, 1,960 |
| | End | 26, 25 | 58, 55 | 26.0, 26.6 | 1,660, 1,630 |
| 45,000/s | Start | 39, 58 | 104, 258 | 33.3, 32.8 | 3,810, 3,220 |
| | End | 29, 31 | 67, 65 | 29.5, 30.5 | 2,130, 2,110 |

About one of the three points saved is the standby's rarer snapshot copy. **15 points is missed,** and on this busy machine so is the p99 of 50 ms.

Offered 135,000/s with a profiler, the cell decided 130,000/s in long rounds, with a p99 of 7.7 s. The work outside took 25.5 points, which is 5.9 µs a command. Beyond the 17.4 points of such
rounds at 10,000/s in another run, it is 2.0 µs. Decoding, event encoding and the history are on the apply threads, and in neither figure.

A decision still waits for its entry's part of the price round, and the next entry waits for a running tick. `GatewayService` and HTTP still have a stream to every shard.

Not tried, with the profile's estimate of each gain:

| Option | Points | Cost |
|---|---|---|
| Frames in place of gRPC for the Java client | 3 | A second transport on the same port, which proxies and `withChannelCustomizer` do not reach. It saves no packet |
| The relay's messages without generated protobuf classes | 1 | A second codec |
| A preallocated log | 1 | [Two fault checks](replication-cost.md) find a log's end by its size |
| Netty's native epoll | Under 1 | A native library for each platform |

All four would leave about 19 points, so 15 needs fewer messages: longer rounds, or fewer clients for each node.

The load generator used 1.3 of its four cores at 10,000/s and 1.7 at 60,000/s, and 56% of them at 90,000/s. Most of that is the threads of 100 clients.

## A failed fault check

```sh
./gridmarket fault-check --tls --moves --faults 14 --seed 5207 --kinds KILL_LEADER,PAUSE_LEADER,PAUSE_LEADER_BRIEFLY,ISOLATE_LEADER,\
CLOSE_CONNECTIONS,CLOCK_JUMP,SLOW_WRITES,CUT_ONE_LINK,STALLED_DISK,POWER_LOSS,BLOCK_LEADER_OUTPUT,BLOCK_LEADER_INPUT,RESTART_ALL,SLOW_DISK
```

At `45a02e41` this failed `FAILOVER` only, with 2,077 ms against 2,000 under `slow_writes`, while the other cell was recovering from a power loss. The new leader served after 0.74 s. Direct commands waited
0.96 s and relayed ones 1.21 s; only the gateway stream passed the limit.
With the same seed and only `slow_writes` and `kill_leader`, six faults waited at most 1.34 s.

The record shows the cause as gaps in the stream's events. It did not name the stream's node, which follows from the client's round robin; it now does.

| ms after the fault's start | Observation |
|---|---|
| −4,989 to −4,495 | The power loss ends the stream. It reopens on node-5, and shards 1, 3 and 5 are unreachable from here on |
| −2,114 to −1,791 | The client changes to node-6, because no response has listed zero unreachable shards for 2 s |
| 0 to 623 | Writes slow down on node-5. The stream is healthy: shard 6, which has no fault, answers in under 200 ms |
| 623 to 1,628 | The client changes to node-7, a spare that has had no such stream. No shard's events arrive, and shard 6's commands wait 1,263 ms, against under 450 ms on the other paths |
| 737 | Shard 4 has its new leader, on the node that the client has just left |
| 1,949 | Shard 4's events resume, and its commands have waited up to 2,076 ms |

So the failover took 0.74 s, and a reconnection of 1.0 s began at its end. The [manual](../docs/reference/client.md#the-gateway-stream) tells a client to leave only if `GetLeader` finds a leader
for the listed shard, and the check's client omits that call. But the other cell had elected its leaders at 190 ms, and they applied their logs until 2.4 to 3.4 s. `GetLeader` names such a leader
with term 0, so a client that follows the manual could have left too. Why the spare took 1.0 s, against 0.3 and 0.5 s for the other nodes, was not measured.

The stream left a healthy node for the sake of a shard that no node could reach, so the fix is to the rule. The manual and `gateway.proto` now ask for a leader with a term. The check's client follows that: it takes
the result of `GetLeader` from its direct client's searches, and still leaves a node that is cut off from a serving leader, after the same 2 s. The limit, the workload and the faults are unchanged.
A stream whose own node dies reconnects during the failover, not after it.

That seed then passed, in one run on six busy cores. The price is that the stream's 2 s now start when the shard has a leader. With the stream on a leader whose output was blocked, commands waited 2.9 to 3.3 s.

### A second failure, which is not fixed

```sh
./gridmarket fault-check --faults 44 --seed 7111 --tls --standby --kinds KILL_LEADER,SLOW_WRITES,PAUSE_LEADER,EMPTY_DISK
```

At `cef4f0f9`, on seven cores, this **failed** `FAILOVER` once in 22 bounded faults, with 2,352 ms under `slow_writes`. That failover had ended after 1.05 s. Two seconds into the fault, the other cell's fault paused the node
that held the gateway stream. The client left it after the manual's 2 s of silence, and its commands for both cells waited that long. The check charges a wait to every fault that is open on the feeder's cell.

A paused gateway thus costs its streams over 2 s for every market. It sends a heartbeat every 250 ms, so clients could leave sooner. Neither that rule nor the check was changed.
The 11 kills of that run cost at most 930 ms, and no election split its vote.
