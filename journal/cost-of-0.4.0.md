# What the fixes of 0.4.0 cost

Release 0.3.0 (`df5d15db`) and the fixed build ran alternately, three times each, on a 32-core AMD EPYC machine that ran nothing else. Three nodes had one pinned core each.

## With a herd, a storm and measurements

```sh
gridmarket bench --tls --devices 1000000 --clients 100 --generator-cores 12 --timeout-seconds 90 --rate 10000 --warm-up-seconds 15 --duration-seconds 40 \
  --herd-start-seconds 10 --herd-seconds 10 --storm-start-seconds 25 --measurements --set-up-seconds 48 --seed 5101 --data-directory data
gridmarket audit --data-directory data
```

`d5b8d22b` has the first fixes of access, curtailment, missing data, the tree and storage, and none of releases or waits. All six runs had no violation, made all 232 deratings effective, and passed the audit.

| | 0.3.0 | `d5b8d22b` |
|---|---|---|
| Server CPU per command, µs | 83.1; 74.2; 79.7 | 80.5; 75.5; 72.1 |
| Energy served, % | 41.45; 41.44; 41.50 | 41.43; 41.41; 41.36 |
| Oldest executed quote, ms | 703; 493; 609 | 482; 412; 378 |
| Time for which the host withheld CPU, s | 96; 0; 165 | 3; 0; 33 |

The host disturbed two runs of 0.3.0, so only the second pair compares: 1.02 times the CPU.

## The main job

```sh
gridmarket bench --tls --devices 1000000 --clients 100 --generator-cores 12 --warm-up-rate 45000 --warm-up-seconds 15 --rate 60000 --duration-seconds 60 --seed 5102
```

`6186b913` also has the fixes of releases and waits. The rate is 20,000 commands/s per core. No run had a violation.

| | 0.3.0 | `6186b913` |
|---|---|---|
| Server CPU per command, µs | 43.7; 41.1; 46.7 | 43.7; 42.2; 43.8 |
| p50, ms | 32; 28; 33 | 33; 29; 31 |
| p99, ms | 94; 66; 95 | **106**; 70; **465**, with 532 refusals |
| Schedule changes per command | 1.17 | **1.62** |
| Firm share of the ordered energy, % | 50.9 | **47.3** |
| Filling the book, s | 38; 18; 16 | 31; 21; 22 |
| Time for which the host withheld CPU, s | 54; 0; 3 | 0; 0; 7 |

The CPU per command is unchanged, but p99 was worse in each pair, and missed 100 ms twice. That is not traced. In `CellBenchmark`, the further schedule changes and the lower firm share came from
[releasing what exceeds an amended order's advance share](bugs/bug-revision-bypassed-rationing.md). An order's row also grew from 84 to over 100 bytes.

`bench` does not use the gateway stream. With 100 such streams at 7,500 commands/s on a shared machine, the nodes went from 2.1-2.5 to 2.8-2.9 cores, and p99 from 54-66 to 92-104 ms. That includes TLS between peers.

## The later fixes

The main job ran for 120 s with seed 8301, alternately on `5d8eab6e` and on `6bb6b466`, three times each, on an otherwise idle 32-core machine. The second build adds the fixes of divergence,
of the standby's limit, of removed devices and memory admission, and of rebates and curtailment order. No run had a violation or a refusal, and all served 47.6% of the energy.

| | `5d8eab6e` | `6bb6b466` |
|---|---|---|
| Server CPU per command, µs | 40.2; 41.7; 43.4 | 41.4; 42.2; 45.4 |
| p50, ms | 30; 31; 34 | 32; 32; 51 |
| p99, ms | 67; 73; 97 | 92; 78; **197** |
| Time for which the host withheld CPU, s | 0.5; 0.7; 1.1 | 0.5; 0.6; 2.2 |

The new build always ran second, so the host's drift could have explained that. A second comparison, with seed 8302, ran `76258418` first. That build has nearly all later fixes too.

| | `5d8eab6e` | `76258418` |
|---|---|---|
| Server CPU per command, µs | 41.1; 41.4; 42.1 | 43.6; 43.4; 44.4 |
| p50, ms | 32; 34; 33 | 38; 41; 48 |
| p99, ms | 82; **111**; 92 | **104**; **121**; **389**, with 1,218 refusals |
| Time for which the host withheld CPU, s | 0.9; 3.7; 2.0 | 0.7; 8.8; 7.8 |

**The fixes cost about 5% of CPU, and the p99 of 100 ms at 20,000 commands/s per core.** The old build held it in five of six runs, and the new ones in two. All six pairs agree on the direction.
The cost has not been profiled, but seems to lie outside the engine. Side by side, `CellBenchmark 100000 3 SEED warm:5000:15 mid:5000:40` took 14.4 and 12.3 µs a command on `5d8eab6e`, and 14.2 and 12.3 with all fixes. The candidates are
the more frequent [measurements of memory](bugs/bug-memory-admission-gaps.md), the bound on commands in flight, and [the standby's earlier copy](bugs/bug-standby-replays-in-bursts.md#a-standby-exceeded-its-limit-of-entries-during-a-copy).

**Throughput under overload** had seemed lower since `adb5f1cb`. At 110,000 commands/s offered to 300,000 devices for 25 s on a shared machine, `adb5f1cb` decided 73,400 and 100,300 a second,
and `90798a3b` 91,900 and 82,100. That shows no loss, and is too noisy to exclude one.
