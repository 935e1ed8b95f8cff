# What the new engine and the admission limit cost

The command of [Performance](../docs/performance.md#capacity-per-core), in three alternating runs each on an idle 32-core AMD EPYC machine.
No run had a violation or a refusal. `cb1cb679` precedes the [reserve for ticks](backlogs.md).

| | 0.2.0 | `cb1cb679` | 0.2.0, seed 7401 | `a19310a8`, seed 7401 |
|---|---|---|---|---|
| p99 at 3,333/s per core, ms | 99; 108; 114 | 88; 96; 91 | 119; 110; 118 | 91; 97; 96 |
| p99 at 7,000/s per core, ms | 119; 117; 103 | 95; 99; 102 | 115; 129; 148 | 101; 105; 110 |
| Server CPU per command, µs | 150; 145; 139 | 143; 148; 148 | 151; 156; 166 | 137; 149; 146 |
| Energy served, % | 48.8 | 48.9 | 48.9 | 49.3 |
| Filling the book, s | 26; 26; 36 | 30; 31; 32 | 26; 25; 32 | 27; 41; 33 |

The [engine alone](supply-position.md) became cheaper at high rates, but a node's CPU per command did not change measurably. A node uses about 75% of its core at
both rates, so these rates mostly measure fixed costs. That was not profiled.

## The figures of 0.1.0

They are from an eight-core machine, with five cores for the load generator.

Three pinned nodes and a million devices, with 52% firm. The targets, 50,000 commands/s per core for 100 clients and 100,000 for two,
at a p99 of 100 ms, are **not met**. Each figure is a step of 75 s on one machine.

```sh
./gridmarket bench --tls --devices 1000000 --clients 100 --rate 12000,21000,30000,45000 --warm-up-rate 21000 \
  --warm-up-seconds 40 --duration-seconds 300 --seed 613
```

| Clients | Commands/s per core | p99, ms | p99 of the worst 10 s, ms |
|---|---|---|---|
| 100 | 4,000 | 88; 101; 123 | 94; 109; 153 |
| 100 | 10,000 | 98; 156; 117 | 108; 223; 124 |
| 100 | 15,000 | 113; 182; 146 | 124; 216; 168 |
| 2 | 20,000 | 85 | 98 |
| 2 | 30,000 | 94 | 104 |
| 2 | 40,000 | 410 | 938 |
| 2 | 50,000 | Overloaded | |

Ticks, queue scans and messages between markets cost more than the commands themselves. [The journal](gateways.md) has the profile.

## With the relay, 20 ms rounds and the cheaper engine

The command of [Performance](../docs/performance.md#capacity-per-core), in three alternating runs each on an idle machine. No run had a violation, and all served 50.2%.
The comparison with 0.2.0 used an earlier form of that command: `--rate 10000,21000 --warm-up-seconds 25 --duration-seconds 40 --seed 7402`.

| Measure | `e5812dbf` | `e0c588ca` |
|---|---|---|
| p50 at 3,333/s per core, ms | 43; 38; 37 | 36; 27; 26 |
| p99 at 3,333/s | 101; 86; 89 | 111; 67; 59 |
| p99 at 10,000/s | 105; 104; 111 | 172; 87; 84 |
| p99 at 15,000/s | 150; 319; 111 | 1,851; 138; 379 |
| p99 at 20,000/s | 5,538; 7,799; 2,867 | 12,648; 130; 134 |
| Node CPU per command, µs | 76; 75; 73 | 86; 72; 71 |
| Filling the book, s | 38; 33; 29 | 22; 20; 19 |

The first run of each build was its slowest, the new build's by far more. The cause is unknown. At 15,000/s the new median p99 is worse, and that was not traced to a commit.
The suspect is the [cap on rounds](cell-relay.md), which raised the network's CPU time and leaves the nodes at 92 to 100% there.

## The ordinary peak and a price herd, against 0.2.0

Three alternating runs each of `96732221` (0.2.0) and `e29aff30`, on an idle 32-core AMD EPYC virtual machine. In the third pair, the host withheld
152 and 97 s of CPU time, against less than 1 s in the others.

```sh
options="--tls --devices 1000000 --generator-cores 12 --seed 90417 --timeout-seconds 90"
./gridmarket bench $options --clients 100 --rate 10000 --warm-up-seconds 20 --duration-seconds 20   # 0.2.0
./gridmarket bench $options --clients 100 --rate 10000,10000 --warm-up-seconds 20 --duration-seconds 40 \
  --herd-start-seconds 20 --herd-seconds 10 --set-up-seconds 48
./gridmarket bench $options --clients 2 --rate 105000,150000,195000 --warm-up-rate 60000 --warm-up-seconds 15 --duration-seconds 30
```

| Measure | 0.2.0, run 2 | `e29aff30`, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| p50 in 20 s at 10,000/s, ms | 41 | 21 | 21 | 22 |
| p99, ms | 103 | 91 | 60 | 50.4 |
| CPU of each node, % | 78, 74, 73 | 67, 66, 68 | 59, 60, 59 | 59, 53, 55 |
| Refusals | 0 | 0 | 0 | 0 |
| Follower lag, entries | 9 | 13 | 10 | 13 |
| p50 in the herd of 100,000/s, seconds 20 to 30, ms | | 51 | 34 | 342 |
| p99 in the herd, ms | | 885 | 102 | 5,145 |
| CPU of each node in the herd, % | | 98, 100, 100 | 98, 99, 96 | 100, 100, 100 |
| Refusals in the herd, all retried | | 576 | 0 | 3,515, and 111 after it |
| Time until p99 is 100 ms again, s | | 1 | 0 | 2 |
| Follower lag at the end, entries | | 15 | 11 | 11 |
| Oldest quote, ms | 369 | 695 | 417 | 747 |
| Second of the slot boundary | None | 13 | 17 | −3 |
| Energy served at the end, % | 48.21 | 42.20 | 42.24 | 42.25 |
| Filling the book, s | 27.1 | 19.8 | 20.0 | 30.4 |

These four runs had no violation, no failure and no saturated generator.

What these runs do not show:

- **A herd across a slot boundary.** The boundary was meant for second 25, but the set-up took 56 to 76 s, more than `--set-up-seconds`. The default of 55 s is also too short.
  In runs 1 and 2 the boundary fell into the 20 s at 10,000/s instead, so their p99 and CPU include it. Those of run 3 and of 0.2.0 do not.
- **A change in energy served.** 42.2% is after a herd and a boundary, and 48.2% is after neither.
- **Runs 1 and 3 of 0.2.0.** A timeout of 150 s for the whole process ended them, during the final checks and the measured period. Run 2 took 145 s.
- **Two clients.** Timeouts of 88, 99 and 64 s ended all three runs without a result, two in the measured period and one while the book filled.

The timeouts came from a wrong estimate of the time outside the load: with a million devices, start-up, filling and the final checks took 80 to 106 s of each complete run.
