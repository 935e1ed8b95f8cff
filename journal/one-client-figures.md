# Figures with one client per shard

These were the published figures until the benchmark gained [independent clients](many-clients.md). All of a shard's commands came
from one client, in the largest possible batches, and the herd was only a higher rate of ordinary commands. They show what the
engine and the log can do, and overstate what a fleet of aggregators gets.

## Conditions

Three replicas, fsync, TLS and default settings, with the benchmark's workload, on JDK 17. Every finished benchmark run decided every
command and had no violation, except those that the headroom probe's orders cause. "Firm" is `energyServedPercent`, which compares runs and is not
what a night delivers. A single figure is a single run. Figures are from VMs at commit `b7155aa` unless they name another.

| Name | Hardware |
|---|---|
| VM | One AMD EPYC core, 4 GiB and a virtual disk per server, and three to six cores per load host. The network is a tunnel that uses the same core, with a 2 to 3 ms round trip. Machines differ in speed by up to a factor of two, and vary from minute to minute. Steal time was up to 15% |
| Local | One 32-core AMD EPYC machine, with each node pinned to a core |

## Targets

| Measure | Target | Measured | Result |
|---|---|---|---|
| Commands/s per core at p99 ≤ 100 ms; 3 nodes, 1 million devices | 50,000 | 21,000 as the median of five cells, 24,000 on the best and 12,000 on the worst. Local: [50,000 on an idle machine](#pinned-cores) | **Missed** on VMs |
| 4 million devices at 40,000/s on 12 machines for 30 minutes | p99 ≤ 50 ms, p99.9 ≤ 200 ms, quotes ≤ 1 s old | p99 45 ms, p99.9 73 ms, oldest quote 713 ms. [Twelve other machines](#herd-and-loss) had a p99 of 50 to 56 ms in short runs | Met, in one run |
| The same cluster at 400,000/s for 10 s | All decided, p99 ≤ 1 s, normal 2 s later | All decided, p99 131 to 177 ms. At most 97 ms in the next second | Met, with 100 ms as normal |
| The same cluster, one machine lost at the peak | Back in 2 s, then p99 ≤ 100 ms | Back in 1.2 to 1.3 s, then p99 51 to 62 ms | Met |
| A supply change reaches 2,000 feeders' quotes | p99 ≤ 1 s | At the peak, p99 549 ms for 2,257 feeders | Met |
| A queued order gets a sibling's headroom | p99 ≤ 2 s | At the peak, p50 418 to 453 ms, and p99 856, 766 and 950 ms | Met |
| CPU for one price round of all markets | ≤ 0.1 s | Local: [44 to 82 ms in 58 of 60 rounds](#the-markets-alone), for all 32 open slots of 9,312 markets | Met, but for two rounds |
| Memory per device replica with one order | ≤ 500 bytes, flat over a week | 462 bytes of live heap and 9 of direct buffers. At `d3b20ca`, the markets' share grew 2% in a week | Met, [without the JVM and free heap](#memory) |
| Capacity per core at 99 machines against 3 | ≥ 80% | At `9559577`, 15,500 per core after rebalancing: 74% of the median cell | **Missed** |
| 1,000 machines | Peak, herd, 10 killed, clean audit | At `f977b23`: p99 24 ms at the peak and 38 ms in the herd; back in 1.3 s; clean audit. [Loading needed a workaround](#limits-at-969-servers) | Met, with that workaround |
| `simulate`, 4 million devices for a day on 8 cores | ≤ 5 minutes | 226 s: see [Simulation](operation-times.md#simulation) | Met |

## Commands

Each VM run is `bench --cluster`, [as `tools/cluster_benchmark.sh` starts it](former-figures.md#several-machines), with these options.
`--herd-seconds 10` goes with `--herd-start-seconds`. Three machines have `--devices 1000000`, and the others 4000000.

| Run | Servers, load hosts | `--seed` | `--rate` | `--warm-up-seconds` | `--duration-seconds` | `--herd-start-seconds` |
|---|---|---|---|---|---|---|
| Three machines; `--warm-up-rate` 30000 to 45000 | 3, 1 | 12210 to 12214 | Five steps, 9000 apart | 80 | 200 | |
| Thirty minutes; the clock starts at 18:03 | 12, 2 | 12101 | 40000 | 60 | 1800 | |
| Herd and loss. The second also had the memory measurement and `bench probe` | 12, 4 | 12102, 12202, 12302 | 40000 | 60 | 110, 240, 100 | 30 |
| Capacity of 99; `--warm-up-rate 900000` | 99, 33 | 12130 | [Four steps](#capacity-of-99-machines) | 170 | 140 | |
| Faults on 99 | 99, 33 | 9430, 9530 | 40000 | 60, 15 | 110, 55 | 30, 10 |
| 1,000 machines, one of them for the audit | 969, 30 | 7701 | 40000 | 60 | 120 | 40 |

## Three machines

A cell's capacity is the highest step of 40 s with p99 ≤ 100 ms, no refusal and `followerLagEntries` under 100. Firm energy was 51.6 to 52.0%.

| Cell | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Commands/s per core | 21,000 | 24,000 | 12,000 | 15,000 | 21,000 |
| p99 at that rate, ms | 78 | 79 | 83 | 86 | 80 |
| Highest steal time of its machines | 5% | 6% | 15% | 9% | 5% |

In an earlier round, with 20,000/s per core from a cold start, only cell 1 passed a step. A quarter above its capacity, a cell's p99 can be seconds.

## Twelve machines

### Thirty minutes

72 million commands, 53.5% firm. The book grew from 4 to 7.7 million orders, and every replica took snapshots.

| Minutes | p50, ms | p99, ms | p99.9, ms | Maximum, ms |
|---|---|---|---|---|
| **All** | **21** | **45** | **73** | **477** |
| 0 to 5 | 21 | 47 | 85 | 245 |
| 5 to 10 | 21 | 48 | 79 | 234 |
| 10 to 15 | 20 | 42 | 61 | 144 |
| 15 to 20 | 20 | 43 | 61 | 177 |
| 20 to 25, with a gate | 21 | 45 | 68 | 477 |
| 25 to 30, with a slot boundary | 21 | 46 | 83 | 344 |

The two longest waits coincide with the only two full collections, of 256 and 270 ms. Young collections took 25 ms at the median and 147 ms at most.
The slot boundary delayed commands by up to 230 ms. No command was refused, and no leader was replaced as slow.

### Herd and loss

Twelve other machines, with no overload refusal and 50.1 to 50.4% firm. Each run killed a different node's process.

| | Run 1 | Run 2 | Run 3, at `9559577` |
|---|---|---|---|
| p99 in the 30 s before the herd | 56 ms | 53 ms | 50 ms |
| p99 and maximum of the herd's 4 million commands | 131, 236 ms | 175, 291 ms | 177, 242 ms |
| p99 in the second after the herd | 77 ms | 85 ms | 97 ms |
| Longest wait at the loss | 1.3 s | 1.2 s | 1.3 s |
| p99 on the other 11 machines | 51 ms | 52 ms | 62 ms |
| Oldest quote | 1.7 s | 1.3 s | 1.4 s |

Commit `ec21dcb` was faster on the same machines: 39 and 44 ms before the herd, and 104 and 116 ms in it. The cause of
[this regression](real-machines.md#a-regression-in-p99) is not known.

### Memory

Bytes per device replica, with a million devices on each node, from `jcmd PID GC.class_histogram`, and from `VM.native_memory` on three nodes.

| Orders per device | Live heap | Direct buffers | The JVM's code, classes and stacks | Resident |
|---|---|---|---|---|
| 1.0, at the start of the warm-up | 462; 450 to 479 by node | 9 | 127 | 2,340 |
| 1.9, after the thirty minutes | 608; 595 to 615 by node | | | 2,340 |

The default options touch a 2 GiB heap at the start, whatever the number of devices.

## Capacity of 99 machines

One run at `9559577`, in steps of 35 s, with 51.8% firm. `cluster_benchmark.sh rebalance log 60 25` rebalanced twice during the warm-up.

| Offered | Per core | Of the median cell | p50, ms | p99, ms | p99.9, ms | Refusals | `followerLagEntries` |
|---|---|---|---|---|---|---|---|
| 1,400,000/s | 14,100 | 67% | 34 | 98 | 170 | 0 | 82 |
| 1,530,000/s | **15,500** | **74%** | 35 | 97 | 154 | 0 | 59 |
| 1,665,000/s | 16,800 | 80% | 38 | 108 | 164 | 0 | 447 |
| 1,800,000/s | 18,200 | 87% | 41 | 127 | 795 | 800 | 642 |

The rebalances made 72 and 53 moves, in 38 and 40 s. The warm-up's longest wait was 4.0 s. At 1,530,000/s, nine of the 33 load hosts saw a p99 of 104 to 140 ms.

## Peak, herd and ten nodes killed

The ten nodes were in different cells, and were killed together. The audit reads a backup, which has one replica of each shard, so it
checks the logged state hashes but compares no replicas and no stored history.

| | 99 servers, two runs at `ec21dcb` | 969 servers, at `f977b23` |
|---|---|---|
| p99 at 40,000/s | 38, 44 ms | 24 ms |
| p99 at 400,000/s for 10 s | 39, 42 ms | 38 ms |
| Longest wait at the kill | 1.3, 1.3 s | 1.3 s |
| p99 afterwards | 39, 39 ms | 22 ms |
| Oldest quote | 1.7, 1.7 s | 1.6 s |
| Firm | 50.1, 49.7% | 50.0% |
| `cluster backup` | First run: 3.0 GiB in 13 s | 3.8 GiB in 34 s |
| `audit` on 8 cores | Second run: clean, 10.4 million decisions in 72 s. The first run's audit host was lost | Clean: 14.8 million decisions in 478 s |

### Limits at 969 servers

- Setting the parameters exceeded the client's 30 s timeout, so the run [skipped that step](real-machines.md#a-thousand-machines).
  Each shard's leader now applies them from the control state, which is untested at this size. At `ec21dcb`, on 99 servers with a full book and no load, three changes
  took 1.9, 0.6 and 0.5 s.

## Other paths

4 million devices on 12 VMs, with no other load. [Replay and audit](operation-times.md#audit-and-replay) have their own figures.

| Path | Time |
|---|---|
| Enrolling the devices and opening all markets | 18 to 19 s |
| Placing every device's first order | 28 to 38 s |
| One subscriber catching up on 16.9 million events (`bench probe events`), at `ec21dcb` | 7.9 s |
| One HTTPS command at a time for 500 new devices, through a node that had served none; two runs | p50 22 and 28 ms, p99 55 and 95 ms; the first took 459 and 572 ms |
| The same with `?feederId=` | p50 15 and 16 ms, p99 31 ms; the first took 407 and 317 ms |
| Restarting a node that was killed 55 s earlier | 31 s until `/readyz`, 35 s until it leads again |
| Restarting a node with an empty disk, at `ec21dcb` | 26 s until `/readyz`, 32 s until it leads again |

## Pinned cores

Local and otherwise idle, at commit `7e16186`. The runs are short, and cross no review, gate or slot boundary.

```sh
./gridmarket bench --nodes 3 --cores-per-node 1 --tls --devices 1000000 --rate 150000 \
  --warm-up-seconds 50 --duration-seconds 50 --seed 1321 --output result.json
```

| Commands/s per core | p50, ms | p99, ms | p99.9, ms | `followerLagEntries` | Oldest quote, ms | Firm |
|---|---|---|---|---|---|---|
| 50,000 offered, 49,920 decided | 33, 36, 35 | 67, 68, 69 | 87, 83, 87 | 37, 24, 9 | 332 | 51.8% |

The servers' cores were 87 to 97% busy. This rate needs an idle machine: with other work on the remaining cores, it [failed in three runs of three](#beside-etcd).

## The markets alone

Local, one thread, no log or network. Both programs are in `gridmarket-simulation`'s tests, and ran with `-XX:+UseSerialGC -XX:MarkSweepDeadRatio=0`.
`EngineBenchmark` ran three times at commit `9559577` on a busy machine, also with `-XX:+UseTransparentHugePages`. `MemoryBenchmark` ran once at `d3b20ca`.

| Arguments | Measure | Result |
|---|---|---|
| `EngineBenchmark 1000000 17 10000:30 10000:60 150000:20 150000:20` | CPU per command at 150,000/s | 3.9 to 4.3 µs |
| | Price rounds at 10,000/s, and at 150,000/s | 7 to 8% and 18 to 19% of a core |
| `EngineBenchmark 4000000 17 0:30 reprice` | A new price in every open slot of every market | 44 to 82 ms in 58 of 60 rounds. One run's first two took 115 and 101 ms |
| | Heap per device with one order | 443 bytes |
| `EngineBenchmark 333333 17 3333:1670 3333:110 3333:20` | Longest pause during the gate, and at the slot's close | 15 to 24 ms, and 63 to 72 ms |
| `MemoryBenchmark 0.08 311 1 4 7` | Heap per device at midnight after 1, 4 and 7 days, with 0.83 orders per device | 472, 474, 480 bytes |

Closed slots' settlement stays on the heap for `settlement_retention_days`.

## Beside etcd

Local, at commit `7e16186`, alternating on the same three cores, in three runs of 30 s for each rate. Other work used the remaining cores and the same disk.
etcd 3.4.16 has no TLS here, and takes 100 puts per transaction. gridmarket has TLS and a million devices, with 51.6 to 51.7% firm.

| System | Offered per second | Completed per second | p99, ms |
|---|---|---|---|
| `tools/etcd_benchmark.py --rate R` | 15,000 | 14,461 to 15,080 | 420, 845, 1,863 |
| | 24,000 | 8,990 to 13,563 | 6,768, 6,919, 7,035 |
| `bench --warm-up-rate 100000 --rate 15000,24000,150000` | 15,000 | All | 44, 45, 47 |
| | 24,000 | All | 42, 43, 46 |
| | 150,000 | All, late | 130, 305, 8,225 |

On an idle machine etcd does better: its p99 was 60 to 131 ms at 15,000/s, and 191 to 601 ms at 24,000/s.
