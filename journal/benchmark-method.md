# Benchmark method

## Problem

A market can look fast by queueing everything, and a load generator that waits for answers hides every stall. The figure that
matters is commands per second per server core at p99 ≤ 100 ms, with right answers. [Independent clients](many-clients.md) came later.

## Roofline

`studies/Roofline.java` ran before any product code, once, on two one-core VMs (AMD EPYC class, tunnelled network, JDK 17).

| Unit of work | CPU |
|---|---|
| Replacing a 9-slot schedule among 1 million devices, in flat arrays | 0.6 to 0.9 µs |
| Rebuilding a feeder's curve of 48 slots × 16 points | 0.8 to 1.0 µs |
| A small TCP round trip | 230 to 290 µs at the sender; 1.2 to 1.7 ms elapsed |
| Each further byte sent | about 4 ns |
| An append with fdatasync, whether 512 B or 64 KiB | 650 to 1,600 µs |

Over three replicas, a command should cost 2.5 µs of matching, 4 µs for 500 network bytes, 2 µs of log bytes and 1.5 µs of codecs.
That gives **100,000 commands/s per core**. A message equals 25 commands and an fsync 100, so a node's number of peers and Raft
groups outweighs its matching code. Dense curves from 9,000 feeders would take 28 MB a round, where orders take 2.6 MB/s, so only
changed slots are sent.

## Peers

The same studies measured these on that class of machine.

| Peer | Result | What it does not do |
|---|---|---|
| etcd 3.4.16, three one-core nodes, fsync, p99 under 100 ms | 2,000 puts/s per core; 6,700 with 100 puts per transaction (noisy) | Market logic |
| PowerMatcher (7ac5a40), one core | 2.9 s per price round for 4 million devices; 1,347 heap bytes per device; 350,000 bids/s | Several slots, networking, durability |
| exchange-core 0.5.3 order book, one core | 7 to 10 million commands/s | Schedules, networking, durability |

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Arrivals | A Poisson process fixed by the seed, timed from when each command was due | Waiting for answers: a 1 s stall would count once instead of a second's worth of times |
| Throughput | Divided by the time until the last decision | Divided by the duration: an early run would have reported 2,985/s instead of 1,808/s |
| Limits | Sized from the benchmark's own orders | Those of `hot-spot`: they are sized for other orders, and leave the supply points slack |
| Surplus of places over cancels | Top-up orders of 0.1 to 0.5 kWh | Full orders: demand would grow with the rate, so runs could not be compared |
| Quote age | The age of the client's latest quote just before the next arrives | Age at execution: it was 250 ms even when clients held quotes 3.9 s old |
| Nodes that span shards | Checked in the final schedule | Checked as events arrive: streams have no common order, so a fill may precede the release that permitted it |

The shards' events are cut 2 s after the last answer, each at its own instant. Headroom that moved between shards within that
spread could show as a false overload; no run has shown one.

## First figures

Three pinned one-core nodes, 20 s after a 30 s warm-up, one run each, on a 32-core AMD EPYC with JDK 17. Other work kept the load
average between 50 and 120, also on the pinned cores, so these show that the method works and are not the product's capacity.

| Devices | Seed | Offered rate | Decided per second | p50 / p99, ms | Server CPU per command | Firm energy | Violations |
|---|---|---|---|---|---|---|---|
| 100,000 | 21 | 2,000 | 1,989 | 14 / 332 | 975 µs | 20.8% | 0 |
| 100,000 | 22 | 6,000 | 6,044 | 23 / 121 | 415 µs | 20.9% | 0 |
| 100,000 | 23 | 20,000 | 19,899 | 65 / 338 | 144 µs | 21.0% | 0 |
| 100,000, TLS | 25 | 4,000, and 40,000 for 5 s | 12,957 | 56 / 1,343 | 200 µs | 21.0% | 0 |
| 1,000,000 | 24 | 10,000 | 10,013 | 22 / 270 | 264 µs | 21.3% | 0 |

The nodes used two of their three cores at 2,000 commands/s, so a fixed cost dominates. In the first version of the engine, one
shard with 100,000 devices spent 118 ms on each tick; its hottest methods were in matching and curve summation. The roofline has
no term for rescanning queued orders.

## Wrong guesses

- That a full book would be about 70% firm, as the holdback allows. It is 21%: the advance share was the constraint on 77% of
  sampled order slots. The share of energy served in a short run therefore compares versions and nothing more.
- That a cancelled order with 0 Wh pending has an empty schedule. A seller can keep 1 W firm for 29 minutes, which rounds to 0 Wh.
  The check now rounds as the market does.
- That reusing the flow audit needed no test of its own. A change to when it counts a child's base load silently loosened the
  benchmark's limit check, and only the test that plants an overload noticed. The figures above were taken after the fix.
