# A benchmark with independent clients

## Problem

`bench` gave each shard one client, so a message carried hundreds of commands, and one subscriber read the events. Real aggregators
have devices on every feeder. A [study](data-plane-study.md) with 100 such clients found a fifth of the
[published capacity](one-client-figures.md) or less. The herd was also too easy: its amendments kept most of their fills.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| What is a client? | A whole `GridClient` with default options, its own token, connections, threads and subscription | Views of one client share connections. A direct executor would save generator CPU, and no user has it by default |
| Ownership | A prefix on the device id, drawn per device with Zipf weights (exponent 0.7) | Several prefixes per token would keep the scenario independent of `--clients`, and lengthen the server's scope check |
| What does a load host take? | Whole clients | Whole shards: one client would be several processes, and a gateway would see several streams |
| Limits after each commit | Buffer events by commit time, up to a watermark that all feeds have passed | Order of arrival: a fill in one feed can precede the release in another that permitted it |
| The end of a run | The hosts agree on one market time for flows and one settlement for charges, through refused cancels of a marker device | Each host's own cut: queues keep filling after the load, and every feeder now spans hosts |
| The herd | Prices rise from 02:00, and devices in turn move their windows across that time | Weighted draws: a busy device's second amendment to the same window moves nothing |
| Where checks run | Callbacks only enqueue, and a background thread checks | In the callback, a check delays the next answer on that stream |

With several load hosts, limits are checked only in the final schedule, which is weaker than before. `audit` checks every commit.
Deratings are checked only from the end of the run, and the time until they take effect is not measured.

In the herds, 64 to 71% of decisions changed a schedule, and 39 to 51% both released and filled.

## The generator

| Change | Effect, from single runs |
|---|---|
| One subscription while the book fills, handed over by position | A million orders in 12 s instead of 40 s |
| Shenandoah with a touched heap, from the launcher | 0 to 3 ms of pauses per run. G1 was not run for comparison |
| Senders at a higher priority (root only) | Not isolated. A later run had 312 late commands in 900,000 |
| A sender per 25,000 commands/s instead of 200,000 | Late commands in a herd of 100 clients on four hosts: 1.7% to 0.2% |

Five fast cores sent and checked 300,000 ordinary commands/s from two clients at 55% CPU, with none late. Five cores of a VM, which also
carry its tunnel, saturated at 290,000/s in a price herd. **With 100 clients, 300,000/s from five cores is not shown**: 30,000/s took 72%.
At 15,000/s, 2.1 of 2.6 busy cores were the client library's and Netty's threads, half of that in the kernel, with 35,000 context switches
a second. That cost follows messages, so it is the client's to reduce.

## Runs at `1a2d0ab`

Branch `bench-baseline` is that commit with this benchmark. A million devices and three nodes. Each entry is the rate in thousands, the
worst window's p99 in ms, and the followers' lag in entries. An asterisk marks refusals. No run had a violation.

| Hardware | Clients | Seed | Steps |
|---|---|---|---|
| Pinned, idle VM; 40 s, then steps of 15 s | 100 | 533 | 3: 63, 15; 6: 74, 10; 9: 74, 14; 12: 76, 15; 18: 103, 12 |
| | 100 | 534 | 3: 58, 15; 6: 68, 14; 9: 67, 20; 12: 73, 13; 18: 99.8, 27 |
| The generator was saturated | 100 | 535 | 3: 111, 10; 6: 125, 10; 9: 99, 12; 12: 113, 10; 18: 161, 80 |
| | 2 | 533 | 45: 79, 14; 60: 84, 10; 90: 90, 24; 120: 88, 93; 150: 98, 281 |
| | 2 | 534 | 45: 76, 8; 60: 72, 12; 90: 82, 10; 120: 85, 24; 150: 86, 139 |
| | 2 | 535 | 45: 79, 10; 60: 79, 15; 90: 83, 8; 120: 90, 150; 150: 99, 296 |
| Pinned, shared 32-core machine; 40 s, then steps of 20 s | 100 | 503 | 10: 90, 17; 15: 100.4, 14; 20: 133, 94 |
| | 100 | 541 | 9: 93, 21; 15: 108, 10; 21: 255, 92; 30: 289, 345 |
| | 100 | 542 | 9: 82, 14; 15: 100.4, 32; 21: 229, 89; 30: 205, 333 |
| Steps of 12 s | 2 | 504 | 90: 77, 10; 120: 79, 8; 150: 77, 18; 300: 83, 207 |
| | 2 | 541 | 120: 729, 593; 150: 8,454, 671\*; 210: 31,195, 727\*; 300: 49,021, 799\* |
| Three VMs; 80 s, then steps of 20 s | 100 | 510 | 1: 100.4, 15; 2: 116, 13; 4: 721, 24; 8: 4,014, 373\*; 16: 5,767, 686\* |
| | 100 | 511 | 1: 242, 18; 2: 512, 12; 4: 1,475, 111; 8: 9,241, 178\*; 16: 11,928, 638\* |
| | 2 | 512 | 20: 61, 12; 30: 84, 56; 40: 143, 63; 50: 105, 77; 60: 109, 255 |
| | 2 | 513 | 20: 73, 13; 30: 89, 13; 40: 103, 86; 50: 115, 186; 60: 139, 487 |

Twelve VMs, with the [evening peak's options](../docs/performance.md#the-evening-peak). All 930 deratings took effect in each run.

| Clients | Seed | Load hosts | Worst window's p99 | Herd p50, p99 | Oldest quote | Note |
|---|---|---|---|---|---|---|
| 2 | 521 | Five cores | 4.2 s | 1.0, 4.1 s | 0.7 s | The generator was saturated |
| 2 | 523 | Two | 6.1 s | 0.11, 5.8 s | 0.8 s | One node averaged 96% CPU |
| 100 | 520 | Four | 94 s | 25, 68 s | 15 s | One sender per host, saturated. The boundary came 17 s before the herd |
| 100 | 522 | Four | 82 s | 25, 72 s | 29 s | Even the warm-up's 10,000/s had a p99 of 5.1 s. The boundary came 2 s before the herd |

## Wrong guesses

- That pinning makes a shared machine repeatable. Seeds 504 and 541 ran the same server code on the same cores 12 minutes apart: one
  kept its latency at 300,000/s, and the other failed at 120,000/s. Compare versions only alternately.
- That 100 clients cost in proportion to their commands. At 1,000/s, the VMs were already 54 to 80% busy.
- That the study's 1 to 4 s on twelve VMs was a steady state. Here the median is about that, and the p99 grows without bound.
- That two clients would pass the herd as before (p99 under 1 s). With schedules that move and a slot boundary, it is 5.8 s. The two
  causes were not separated.
