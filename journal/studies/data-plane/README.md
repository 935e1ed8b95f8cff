# The data plane at `96732221`

**The product's own gateway, dispatch and codecs cost more than gRPC and JRaft together.** Keep both libraries, and replace the gateway with a
cell-local byte relay.

## Method

Three nodes on one pinned core each, fsync, TLS, JDK 17, and 100 open-loop clients of Zipf-distributed size. Rates are for the cell; divide by
three for a core. CPU is in ms per second and node. The 32-core virtual machine had load averages of 27 to 108, and equal runs differ by up to
30%. Steps lasted 6 to 30 s, which overstates capacity. Prototype variants ran in simultaneous pairs, with lowered JIT thresholds, and their CPU excludes
the compiler. `results.txt` has the steps.

- `stub-engine.patch` emits one 67-byte decision per command, as the real engine does, and has no tick work.
- `prototype/` has one event loop and one log writer per node: one fdatasync per round for all groups, and one frame per client. Two replicas execute.
  It has no elections, recovery, snapshots, tokens or real codec.
- `anchors/` runs Aeron Cluster. It and the prototype compile with `common/`.

## Anchors

Aeron Cluster 1.47.4: sync level 1, shared threading, backoff idling, a 64-byte echo, **no TLS**, and one leader, whose core is the limit.
TigerBeetle and etcd were not run.

| Clients | Batching | Highest rate at p99 ≤ 100 ms | First failure | p50, p99 at 40,000/s, ms |
|---|---|---|---|---|
| 2 | None | 100,000 | 200,000 | 3, 19 |
| 2 | 10 ms | 1,000,000 | 1,400,000 | 12, 19 |
| 100 | None | 40,000; 20,000 | 60,000; 40,000 | 11, 37; overloaded |
| 100 | 20 ms | 700,000; 800,000 | 1,000,000; not reached | 19, 40; 18, 33 |

## The product with a free engine

One run with mostly 40 ms rounds. The profiler adds about 10%. The last two columns are fitted from 40,000 and 150,000/s.

| Component | 10,000/s | 40,000/s | 150,000/s | Fixed | µs per command, whole cell |
|---|---|---|---|---|---|
| Gateway and its Java client | 42 | 64 | 100 | 51 | 1.0 |
| gRPC and HTTP/2 | 53 | 49 | 54 | 47 | 0.1 |
| TLS | 44 | 46 | 66 | 39 | 0.5 |
| Socket calls and Netty's loop | 67 | 56 | 70 | 51 | 0.4 |
| Wake-ups and context switches | 60 | 49 | 52 | 48 | 0.1 |
| JRaft, sequencer, peer transport | 61 | 51 | 53 | 50 | 0.05 |
| Log and fsync | 31 | 28 | 30 | 27 | 0.05 |
| Command decoding, event encoding | 7 | 24 | 69 | 8 | 1.2 |
| History writes | 7 | 14 | 22 | 11 | 0.2 |
| `DecisionIndex` | 4 | 9 | 28 | 2 | 0.5 |
| Dispatch on the leader | 14 | 17 | 32 | 12 | 0.4 |
| Quotes, with unchanging prices | 25 | 21 | 18 | 20 | 0 |
| GC | 6 | 13 | 17 | 12 | 0.1 |
| Stub and other | 16 | 16 | 20 | 15 | 0.1 |
| **Subtotal** | 437 | 457 | 631 | **393** | **4.7** |
| JIT | 75 | 65 | 48 | | |
| History compression, which runs late | 0 | 0 | 155 | | At least 3.1 |
| Kernel, included above | 143 | 125 | 159 | | |
| Context switches per second | 2,163 | 1,857 | 2,137 | | |
| p50, p99, ms | 40, 108 | 46, 129 | 51, 131 | | |

### The 45 ms median

It needs no engine. Without the compiler, 40,000/s costs 377 to 487 at 40 ms rounds, and 500 to 660 at 20 ms. `RoundClock` doubles the round at 60% CPU and
halves it only below 38%, so it stays at 40 ms. A command waits 20 ms for its batch, 7 ms of gateway margin, 3 ms in the leader's queue,
5 ms for commit and apply, and about 8 ms for the slowest shard and the return. The queue, commit and apply times are measured, and the rest is derived. A missed round adds 40 ms, which
probably makes the p99. At 10,000/s, 10 ms rounds gave a p50 of 17 ms, for 627 of CPU.

## Roofline and capacity

With two executing replicas, a core decides at most `(1 − F) / (2E + c)` commands per second. `E` is the engine's time per command. The prototype has a fixed share
`F` of 0.1, and `c` is 0.7 µs. A client adds 21 µs per round.

| Commands/s **per core** at p99 ≤ 100 ms | Free engine | 3 µs | 6 µs |
|---|---|---|---|
| `1 / 2E` | | 167,000 | 83,000 |
| Roofline | 1,300,000 | 134,000 | 71,000 |
| Prototype, 20 ms rounds | 500,000 | 110,000; 100,000 for 60 s | 70,000, at 98% CPU |
| Prototype with Netty, gRPC and JRaft | At least 50,000 | 70,000; 65,000 for 60 s | 40,000 |
| Product, 20 ms rounds | 50,000 once; 13,000 twice; under 13,000 twice | None: p99 119 at 15,000 | None: p99 135 at 10,000 |
| Product, adaptive rounds: highest rate run, with its p99 | 83,000 (151) | 40,000 (177) | 30,000 (206) |

The product's 20 ms runs with 3 and 6 µs had the busiest machine and a saturated generator. Its free-engine runs include one on JDK 25 and one with lower JIT thresholds.

## Each option alone

At 20 ms rounds, with a free engine. The prototype takes 76 to 96, 104 to 116, and 126 to 145 at the three rates.

| Change | 10,000/s | 40,000/s | 150,000/s |
|---|---|---|---|
| Netty, which wakes for each packet, instead of one poll per round | +40 | +46 | +36 |
| (a) gRPC instead of frames on Netty | +28 | +34 | +31 |
| (b) JRaft and the product's log instead of the loop | +64 | +45 | +67 |
| Those three together | +129 | +141 | +174 |
| **The product, beyond those three; not paired** | About +180 | **+240 to +400** | +420 to +530 |
| (c) Direct streams instead of the gateway hop | +19 | +53 | +55 |
| (c) The same in the product | | +60 to +130 | |
| (d) JDK 25, on the gRPC and JRaft variant | −10 | +7 | −3 |
| (d) G1 instead of the serial collector | | −4 | −24 |
| (d) ZGC, not paired | | +100 | +120 |
| (d) AOT cache, 30 s after the start, with the compiler | | −115 | |
| (e) No history and no quotes | −11 | −4 | −14 |
| (e) In the product: no quotes; no event feeds either | | −14; −53 | |
| An appended log instead of preallocation and direct I/O | +10 | +3 | +11 |

The product's excess includes its second gRPC hop, real codecs, tokens, feeds and a third executing replica. Frames on gRPC's port were not run; only the handshake would differ. MicroRaft accepts the caller's executor, but `journal/raft-library.md` records a
membership defect in it. We found no maintained Java library with a step function.

## Cost that does not grow with the cluster

With N nodes, each node has about 2N shard streams. At the product's 20 to 40 µs per stream and round, 1,000 nodes would each need one or two cores. **Let a gateway serve only its own
cell.** A client keeps one stream to each cell, and the gateway relays over its two peer connections. A node then has a third of the clients and two peers at any N, which is
the prototype's load. The client pays N/3 connections, so idle streams must be almost silent. 300 clients cost 165; beyond that, merge them in an edge tier.
Nothing was measured on more than three nodes.

## What to build in 8 hours

None of these changes when an entry is acknowledged.

| Order | Work | Effort | Expected gain |
|---|---|---|---|
| 1 | Compress each history segment on one replica, at a bounded rate, and copy it. Replace `DecisionIndex`'s `TreeSet`, or fill it off the apply thread | One engineer, 4 h | 2 to 3.5 µs per command |
| 2 | The cell-local relay. The client groups commands by shard and keeps retries and moves. The gateway forwards opaque bytes, in one frame per peer and round, and calls its own leader directly. The leader splits an entry's events in one pass, and sends each decision once. Quotes are encoded once | Two engineers, 8 h | Up to 240 to 400 at 40,000/s, and constant cost per node |
| 3 | After the relay, cap rounds at 20 ms. Start each stage when both peers have delivered, or after 5 ms, instead of at fixed margins | One engineer, 3 h | p50 from 45 to about 25 ms |
| 4 | An AOT cache where JDK 25 is present | 1 h | Warm-up only |

Defer the framed protocol and a single-threaded Raft: together they save about 140, and put safety at risk.

**Prediction: 45,000 per core with a 3 µs engine, and 30,000 with 6 µs.** It takes the gRPC and JRaft variant (`F` = 0.22, `c` = 1.9 µs, limit at 79% CPU), and adds
0.06 and 3 µs for real codecs, feeds, quotes and one compression. Each 100 ms/s of ticks and scans takes a fifth off, and a real-engine run
had about 470 of engine work at 12,000/s while catching up.

## Failures and wrong guesses

- We expected gRPC or JRaft to dominate, and the gateway hop to be a loss. The hop saves CPU; the full client inside it is the likely expense.
- Lower JIT thresholds, and skipping the gateway's periodic response, gained nothing beyond the noise.
- Syncing 64 MiB of history at once raised the prototype's p99 to 120 to 150 ms. Syncing each MiB removed that.
- The prototype's first capacity run, before that fix, held only 200,000 per core.
- Aeron with 100 clients collapsed in two runs with a park-only idle strategy and a cold start at high load.
- Two JRaft runs lost commands, because the prototype ignored leadership transfers. These are now disabled.
- The stub does not detect repeats. `bench` reported 2 to 17 `ONE_DECISION` violations in most runs, apparently from large clients that resend when they change path.
