# The manual's former tables

The manual keeps each current figure once. These are the fuller tables and the earlier runs that it had at `65e27336`, unchanged but for their links.

## Three failure scenarios

Each scenario is one command, which fails if a figure misses its limit. The runs on real processes used four to nine cores of a shared
32-core AMD EPYC machine, and release 0.1.0.

| Scenario | Result of 0.1.0 |
|---|---|
| Stale summaries | No overload |
| Herding | Messages stay bounded. At 1.4 times the capacity, clients get retry-after and latency is normal 6 to 10 s after the herd. One of five such runs **failed**, with no retry-after. It also **fails** with three nodes on one core |
| Hot spot | No history changes in 7 failovers. Fairness figures are within 1 point of a run without kills |

Release 0.2.0 ran them on up to seven cores of a busy machine, with seed 1:

| Scenario | Result of 0.2.0 |
|---|---|
| Stale summaries | No overload |
| Herding | **Fails** on three cores. Latency was normal after 6 s in one of two runs, and the herd that finds the capacity passed the heap limit in both. The load generator had one core, and filled it. It also **fails** on one core, where p99 is over 100 ms before the herd too |
| Hot spot | Passes at `df92fcc0`. No history changes in 7 failovers. Shares served are within 0.3 points of a run without kills, and fairness figures within 1.3 |

| Herding at commit | Server cores | Capacity, commands/s | Normal after, s | Oldest quote, ms | Retained heap, MiB | The herd that finds the capacity |
|---|---|---|---|---|---|---|
| `348fac1c` | 3 | 85,842 | 6 | 861 | 420 | **652 MiB** |
| `348fac1c` | 3 | 124,750 | **Not in 30** | 697 | 373 | **516 MiB** |
| `ac426a1b` | 3 | 120,992 | **Not in 30** | 970 | 401 | **580 MiB** |
| `d5766148` | 3 | 105,484 | **Not in 30** | 853 | 357 | 447 MiB |
| `df92fcc0` | 3 | 82,336 | 3 | 797 | 362 | **662 MiB** |
| `13032655` | 1 | 10,951 | **Not in 30** | 822 | 391 | **734 MiB, and a quote of 1,325 ms** |

At the last two commits, leaders took more snapshots than in the release. The retained heap includes
garbage that no full collection has freed yet. These runs precede the limit on backlogs, with which herding passed one run. The other figures below are those of 0.1.0.

### Stale summaries

```sh
mvn -pl gridmarket-core -am test -Dtest=StaleSummariesTest -DfeederCount=2000
```

Wind drops, and a slot's price rises eightfold. Within 4 s, 2,000 feeders request 28 MW in the next slot behind 20 substations
of 500 kW. Their summaries arrive 2 s late. This runs on virtual time, and writes its figures under
`gridmarket-core/target/surefire-reports/`.

| Parent | Peak overload |
|---|---|
| The product's | 0 W, with all 10 MW sold |
| A test-only one that trusts curves | 6.5 MW |

### Herding

```sh
mvn -pl gridmarket-core -am test -Dtest=HerdingTest -DfeederCount=600
```

A link carries at most one message per tick. With 600 remote feeders, the bound is 2,404 a second into the substation and 4 into
the supply point. Each cell is the higher of two seconds of virtual time.

| Commands/s | Messages/s into the substation | Into the supply point |
|---|---|---|
| 240 | 1,842 | 4 |
| 2,400 | 2,230 | 4 |
| 24,000 | 2,258 | 4 |

```sh
tools/run_failure_scenario.py herding work --seed 1
```

This runs `bench` with one client, three one-core nodes and 100,000 devices, and raises the rate tenfold for 10 s. It first doubles
the herd until shards answer with retry-after, and takes the decisions per second in that herd as the capacity. It then judges one herd of 1.4 times
the capacity. That takes about 5 minutes. It then repeats both with all nodes on one core, unless `--server-cores 3` is given.

Latency is normal from the first five seconds in a row with a p99 of at most 100 ms, if no two slow seconds in a row follow.
The limits are 10 s for that, 1 s for a quote at the client, 4 GiB per node and 512 MiB of heap after a collection. The herd must get retry-after.
The limits on quotes and memory also apply to the herds that find the capacity.

| Seed | Nodes | Capacity, commands/s | Retry-after | Worst p99 before and in the herd, ms | Normal after, s | Oldest quote, ms | Node memory, MiB | Retained heap, MiB |
|---|---|---|---|---|---|---|---|---|
| 1301 | Default | 409,831 | 1,157,701 | 62; 7,078 | 10 | 576 | 2,226 | 473 |
| 1117 | Default | 312,512 | 1,046,790 | 86; 8,978 | 10 | 594 | 2,231 | 437 |
| 1220 | Default | 264,651 | **0** | 61; 2,056 | 2 | 463 | 2,225 | 322 |
| 1106 | C1 | 239,813 | 374,639 | 65; 4,817 | 6 | 805 | 2,187 | 331 |
| 1114 | C1 | 211,939 | 411,493 | 70; 5,538 | 6 | 568 | 2,193 | 313 |
| 1105 | `--server-cores 1` | 88,559 | 13,304 | 206; 10,158 | **Not in 30** | 989 | 2,235 | 365 |

The load generator had six cores for seed 1301 and three otherwise. It fills three at about 300,000 commands/s, so for seed 1117 it sent up to 4.7 s late. The "C1" rows avoid that by slowing the
nodes with `--node-java-option=-XX:TieredStopAtLevel=1`. With all three nodes on one core the scenario **fails**: p99 is over 100 ms before the herd too, and the backlog took 13 s.
Seed 1220 **failed** for lack of a retry-after. Its capacity was measured too low: the nodes then decided 318,688 commands/s.

A shard answers with retry-after once a token's batch has waited 1 s. One Java client has at most 524,288 commands in flight per
shard, or fewer after a retry-after, and any excess waits in the client. `bench` never drops a command, so recovery includes the whole backlog, and a herd of
twice the capacity cannot meet the limit. In the C1 runs, followers were still up to 957 entries behind 30 s after the herd, and a failover would wait for those.

#### Herding with the limit on backlogs

`tools/run_failure_scenario.py herding work --server-cores 3` ran once on five cores of the same busy machine, with a saturated load generator.
Release 0.3.0, whose followers must keep up, passed. Its recovery was at the limit.

| Capacity, commands/s | Normal after, s | Oldest quote, ms | Retained heap, MiB | The herd that finds the capacity |
|---|---|---|---|---|
| 185,097 | 10 | 597 | 461 | 411 MiB, and a quote of 618 ms |

At a load average of 55 to 125, two runs of an earlier build were not normal within 30 s. That was not measured again.

### Hot spot

```sh
tools/run_failure_scenario.py hot-spot work --seed 1
```

Two clusters of three nodes replay four days of `hot-spot`, with 600 feeders behind one substation, at clock speed 250. It
takes about 25 minutes. On one cluster, the nodes get SIGKILL in turn from 18:00 on the last three evenings, and are restarted.
Each leads a shard, so this includes the leaders of the substation and of its feeders. `audit` then replays both clusters'
logs, and compares the logged state hashes and each replica's event history. It found no violation.

Around each kill, the script reads the shortfall of one home per feeder, among the homes with no order ending that evening.
That figure includes a prior from the level's mean, which other homes' orders move. It must be identical if the mean is, and
otherwise may differ by the mean's change plus 1 Wh of rounding.

| Kills | Readings | Identical | Moved with the level's mean | Changed otherwise |
|---|---|---|---|---|
| 7 | 3,363 | 2,904 | 459 | 0 |

Each cell is gold / silver / bronze, as defined in Allocation quality. The shares served may differ
by at most 1 point, and the other figures by 2. At this clock speed a second of outage is four minutes, so the runs cannot be identical.

| Figure | Without kills | With kills |
|---|---|---|
| Served, % | 99.9 / 81.6 / 58.6 | 99.9 / 81.4 / 58.4 |
| Worst 1% of homes, % of their feeder's mean | 96.1 / 82.8 / 82.3 | 95.7 / 82.8 / 81.6 |
| The same, % of the substation's mean | 89.8 / 56.0 / 48.0 | 89.6 / 55.9 / 47.5 |
| Early minus late arrivers, points | +0.3 / +0.9 / +2.3 | +0.3 / +1.0 / +2.1 |
| Small minus large feeders, points | −0.4 / −1.1 / −0.7 | −0.4 / −1.3 / −0.5 |

The fairness targets apply to 14 evenings. Over these four, both runs miss those for the worst 1% of homes and for bronze
arrivers.

## Allocation quality

How well the allocation policy performs with default parameters, in simulations.
The city, suburb and rural scenarios come from `tools/generators/`, which were written without knowledge of the rules. Ranges cover
three seeds that were not used for tuning, at commit `94a5104`. The figures do not depend on the machine.

```sh
tools/evaluate_allocation.py work --seeds 7101 7102 7103
```

The script needs numpy and scipy. `--cases` selects cases, and `--parameter NAME=VALUE` changes a rule. It uses
`tools/check_run.py`, which shares no code with the markets, to count violations and solve the hindsight optimum.

| Target | Suburb | Rural | City |
|---|---|---|---|
| A first day serves 96% of the optimum | Met | Met | Missed |
| A fortnight serves 98% | Met | Missed by up to 0.2 on two seeds | Missed |
| The worst 1% of homes get 90% of their level's mean | Met | Missed for bronze on one seed | Missed |
| Early and late arrivers within 2 points | Missed for bronze, and once for silver | Missed twice for bronze, once for silver | Missed twice for bronze |

No run broke a limit or an order's terms.

### Energy and prices

The optimum is a linear program that knows every order, amendment and cancel in advance, and ignores fairness. "Firm at once" is
the share of filled energy that came with a command's decision. Prices are means in £/MWh.

| Case | % of optimum | Firm at once, % | Gold's price | Silver's | Bronze's |
|---|---|---|---|---|---|
| `city-day` | 91.2–93.4 | 28–31 | 71–79 | 74–82 | 80–88 |
| `city-fortnight` | 91.2–93.9 | 36–55 | 77–84 | 80–88 | 86–93 |
| `suburb-day` | 97.2–98.7 | 42–48 | 110–136 | 120–142 | 139–160 |
| `suburb-fortnight` | 98.4–98.6 | 45–51 | 98–107 | 115–122 | 124–126 |
| `rural-day` | 97.5–99.8 | 42–46 | 48–71 | 53–77 | 53–78 |
| `rural-fortnight` | 97.8–98.1 | 66–70 | 70–77 | 75–80 | 73–77 |
| `evening-peak` | 97.4–97.9 | 54–55 | 40–70 | 51–82 | 65–94 |
| `shortage-50`, a fortnight | 98.2–98.3 | 45–48 | 28–35 | 33–45 | 34–46 |
| `export-day`, energy sold | 94.6–95.4 | 86–87 | 30–55 | 30–56 | 29–55 |
| `ample` | 100 | 96 | 53–79 | 53–79 | 53–79 |

The city cancels 14% of its orders, at any time. Those receive 6% to 9% of the optimum, which does not count as served. Of the
optimum in the headroom that they leave, the market serves 94.5% to 95.9%.

Gold pays least, because it books the cheapest supply first. A premium for a service level must be charged outside the market. On
`ample`, the schedule costs 1.0% to 2.3% more in the merit order than the cheapest schedule of the same energy.

### Fairness

A home's share is its served energy over 14 days, divided by the demand that fitted its windows and limit prices. Cancelled
orders are left out. "Worst" is the mean of the worst 1% of homes, as a percentage of their level's mean on their feeder. That is one
to three homes in the first three cases. The last columns compare the fifths of each feeder's homes that order earliest and latest after noon, in points.

| Case | Worst: gold | Silver | Bronze | Early minus late: silver | Bronze |
|---|---|---|---|---|---|
| City | 82–92 | 63–80 | 68–85 | −0.6 to 1.1 | −4.0 to −0.5 |
| Suburb | 98–99 | 93–95 | 92–94 | 0.8 to 2.3 | 2.2 to 3.9 |
| Rural | 97–98 | 94–97 | 86–96 | −2.7 to −1.3 | −6.5 to −1.0 |
| `shortage-50` | 93–95 | 84–92 | 81–88 | 0.7 to 1.1 | 0.5 to 3.0 |

Three seeds understate the spread, and these ranges predate 0.2.0. The same scenarios give that release and this one means within a point,
while one seed's worst homes differ between them by up to 8 points, either way.

| Case | Release | Worst: gold | Silver | Bronze | Early minus late: bronze |
|---|---|---|---|---|---|
| City, seeds 7101 to 7106 | 0.2.0 | 84–91, mean 88.3 | 63–90, 76.0 | 63–90, 73.4 | −4.3 to −0.8, −2.4 |
| | This one | 82–93, 87.7 | 63–87, 76.0 | 58–83, 72.6 | −4.3 to −0.6, −2.5 |
| Suburb, seeds 7101 to 7103 | 0.2.0 | 98–99, 98.4 | 93–96, 94.7 | 91–93, 92.2 | 1.8 to 4.0, 3.2 |
| | This one | 98–99, 98.4 | 94–95, 94.3 | 91–93, 92.6 | 2.5 to 4.3, 3.5 |

### Full size

Supply point `g5` of `generate evening-peak --scale 1 --seed 7104` is one shard with 669 markets, 292,534 devices and 1.4 million
commands. At commit `9d33847`, `simulate --clock-speed 1` served 100% of gold's buys, 92.8% of silver's and 85.6% of bronze's. The
default speed of 120 has that much less scan budget per market hour, and served 0.05 point less.

### Ordering strategies

`StrategyTest` puts ten homes of one level on a feeder that covers 80% of their demand. One home needs 10 kWh a night, and follows
one of 26 strategies for 14 nights. The others are identical to it, or vary between 3 and 17 kWh.

| Net energy, kWh | Identical silver | Varied silver | Varied bronze |
|---|---|---|---|
| Order the true demand | 112 | 112 | 111 |
| Arrive last, split, amend often, or state an early deadline | 112–114 | 111–112 | 111–112 |
| Order 15 or 20 kWh, and withdraw the excess on delivery | 112 | 69–99 | 56–94 |
| Cancel and place again in every slot | 111 | 111 | 110 |
| Order 13 or 20 kWh, and consume what is delivered | 112–114 | **140–205** | **141–204** |

### Limits

- **Inflation and honest need look the same.** The penalty on routine withdrawals is the largest known cause of the city's worst homes. A new order in the same window avoids it.
- **A true need far above the neighbours' is capped too.** `explain` shows the part that counts as `countedKwh`.
- **The cold start compares daily totals.** It misses a shortage confined to a few hours, so such a first night favours early orders.

## Performance

Figures are for three replicas, fsync, TLS, default settings and JDK 17, under the benchmark.
No run had an undecided command. Two runs each reported one charge to an ended order, of the form of a relief premium, which the check now accepts; there was no other violation.
"Firm" is `energyServedPercent`.

| Hardware | Description |
|---|---|
| Pinned | An idle 32-core AMD EPYC virtual machine: one core for each of three nodes, and twelve for the load generator |
| VMs | One core and 4 GiB per node, and eight cores per load host. The network is a tunnel that uses the same cores, with a round trip of 1 to 2 ms. Machines differ in speed by up to a factor of two |

### Capacity per core

Three pinned nodes, a million devices and 100 clients, with 51% firm. The target, 45,000 commands/s per core at a p99 of 100 ms for 120 s, is **not met**.
Each cell lists three runs.

```sh
options="--tls --devices 1000000 --clients 100 --generator-cores 12 --warm-up-seconds 20 --timeout-seconds 90"
./gridmarket bench $options --rate 10000,45000,75000,105000 --duration-seconds 56 --seed 8111
./gridmarket bench $options --rate 90000 --warm-up-rate 45000 --duration-seconds 120 --seed 8121
```

| Commands/s per core | Held for | p50, ms | p99, ms | Node CPU |
|---|---|---|---|---|
| 3,333 | 14 s | 20; 20; 22 | 42; 45; 46 | 48 to 70% |
| 15,000 | 14 s | 24; 25; 27 | 50; 54; 60 | 68 to 84% |
| 25,000 | 14 s | 28; 29; 30 | 65; 63; 73 | 83 to 95% |
| 35,000 | 14 s | 31; 29; 74 | 76; 62; 6,947, with refusals | 81 to 100% |
| 30,000 | 120 s | 31; 32; 64 | 696; 1,548; 3,228, all with refusals | 88 to 96% |

**Short steps overstate the capacity.** Each long run had a stall of several seconds after about 95 s. Filling the book took 13 to 14 s.
The journal compares earlier releases.

### The evening peak

Twelve VMs, 4 million devices and 100 clients at 40,000 commands/s. **They miss a p99 of 100 ms.** Packets take over half of each core.
The first two rows are one run, and the third another, on several machines. The journal has the commands, and where the time goes.

| Load | p50 | p99 | Oldest quote |
|---|---|---|---|
| The peak for 60 s, in its median second | 72 ms | 176 ms | |
| Then a price herd of 400,000/s for 10 s | 7.0 s | 39 s | 2.5 s |
| The peak for 700 s, with measurements, a wind drop, a storm, a gate and a slot boundary | 119 ms | 4.8 s | 8.5 s |

A node relays for Java clients over two peer connections, at any cluster size. A node that serves the gateway stream or HTTP has a
stream to every shard. Beyond about twelve nodes, point such clients at spare nodes (`cluster init --spare-nodes`).

### Failures at the peak

Three pinned nodes on a busy machine, a million devices, 100 clients and 10,000 commands/s. The load generator had two cores, and saturated them during most faults.
Each figure is one trial. "Ready" is the condition of `cluster wait-ready`, counted from the start of the process.

```sh
options="--tls --devices 1000000 --rate 10000 --timeout-seconds 600 --generator-cores 2"
tools/measure_failover.py pause,slow,starve,kill work1 $options
tools/measure_recovery.py node,rolling,cell work2 $options --duration-seconds 300
tools/measure_recovery.py node work3 $options --duration-seconds 80 --herd-seconds 10 --herd-start-seconds 15 --slot-boundary-seconds -1
```

| Event | Target | Measured |
|---|---|---|
| A leader is killed | No wait over 2 s | 0.38, 0.39, 0.51 and 0.75 s |
| Its core is shared with 3 busy processes; with 20 | The same | 0.17, 0.45 and 0.48 s; 1.3 and 1.8 s |
| It is paused for 3 s | The same | 1.1 and **2.1 s** |
| The killed node restarts | Ready after 20 s | **30, 32 and 33 s**. Commands wait up to 0.9 s when its shard returns |
| A rolling restart | No wait over 1 s | 0.9 and **1.6 s**, in 88 and 91 s for the cell |
| A price herd of 100,000/s for 10 s, and a node is killed as it starts | p99 of 3 s, and normal 10 s later | **4.4 s**, and normal 2 s later |
| The whole cell restarts | Decides after 15 s, and is ready after 40 s | Every shard after **31 and 38 s**; ready after **74 s**, and not in 75 s |
| Twice the capacity for 60 s | 90% of the capacity | Not measured: it needs a larger load generator |

The journal has the causes.

### Other paths

These were measured on 0.1.0 with one client per shard. The journal has their commands and commits.

| Measure | Setting | Result |
|---|---|---|
| A supply change reaches 2,257 feeders' quotes | `bench probe supply`, 12 VMs at the peak | p99 549 ms |
| A queued order gets a sibling's headroom | `bench probe headroom`, the same | p99 766 to 950 ms |
| A restarted node leads again | 12 VMs | 35 s |
| Live heap per device replica with one order | A million devices per node | 462 bytes |
| One price round of 9,312 markets | `EngineBenchmark`, one thread | 44 to 115 ms |
| Capacity of 99 VMs | 4 million devices, rebalanced | 1.5 million commands/s |

Simulation and Audit have their own figures.

## Replication alone

Three JVMs (JDK 17) on loopback without TLS, each pinned to one core of a busy 32-core AMD EPYC virtual machine. Each
hosts three groups, leads one and has a state machine that does nothing. Each group commits 50 KB every 20 ms.

```sh
python3 gridmarket-replication/src/test/python/replication_benchmark.py load
```

| Scenario | Measure | Runs |
|---|---|---|
| `idle` | CPU per node, 30 to 60 s after the start | 3.7%, 4.1%, 4.5% |
| `load` | CPU per node, including JIT compilation and archiving | 20.7%, 20.9%, 23.1% |
| `load` | CPU per entry and replica | 1.38, 1.40, 1.54 ms |
| `load` | Commit latency, p50 / p99 | 2.5 / 19, 2.5 / 21, 3.7 / 23 ms |
| `saturated` | Elections in 60 s, with four busy loops on each node's core | 0 |

Once compiled, and with 4 KB entries, an entry costs about 0.5 ms per replica. The journal has that method.

## Fault checks of 0.2.0

| Promise | Report line | Assertions | Violations | In the test suite |
|---|---|---|---|---|
| An acknowledged decision or a delivered event is never lost or changed, whatever one replica's disk does | `DURABILITY` | 25 million | 0 | `RejoinTest`, `RandomFaultTest`, `StandbyTest` |
| A command executes once, and a repeat gets the first decision | `EXACTLY_ONCE` | 12 million | 0 | `ShardServicesTest` |
| A device's events are gapless and ordered, also when its market moves or its gateway dies | `EVENT_ORDER` | 29 million | 0 | `MovesUnderLoadTest`, `GatewayFailoverTest` |
| An aggregator receives only its own devices' events | `TOKEN_SCOPE` | 9.2 million | 0 | `SecureClusterTest` |
| No event expires within the retention | `RETENTION` | 13,947 | 0 | `EventRetentionTest` |
| A page of events reflects every earlier acknowledgment | `LINEARIZABLE_READS` | 49,513 | 0 | `ReplicatedLogTest` |
| An operator's change executes at most once, and never after a later one | `CHANGE_ORDER` | 448,019 | 0 | `ChangeOrderTest` |
| Committed flow fits every effective limit, less base load and margin. No timeout, missing forecast or forgotten feeder frees headroom | `LIMITS` | 10 million | 0 | `FaultSimulationTest`, `MissingForecastTest` |
| Every fill is within its order's window, powers, energy and limit price | `ORDER_TERMS` | 4.8 million | 0 | `FaultSimulationTest` |
| A cut-off feeder keeps filling inside its allowance, and queues the rest | `CUT_OFF_TRADING` | 12 | 0 | `AllowanceTest` |
| No quote older than 1 s executes. An order on a named quote fills whole at its prices, or is refused | `QUOTES` | 3.8 million | 0 | `VersionedQuoteTest` |
| Market time never goes back, and one wrong clock does not advance it | `CLOCK` | 10 million | 0 | `MarketClockTest` |
| Money charged equals money paid plus rent | `MONEY` | 12,772 | 0 | `SettlementTest` |
| Replicas have identical state, fairness history included | `DETERMINISM` | 1,568 | 0 | `DeterminismPropertiesTest` |
| Replay reproduces every fill and settlement | `REPLAY` | 7.9 million | 0 | `AuditTest` |
| The cluster recovers from each fault within 90 s | `RECOVERY` | 408 | 0 | `MaintenanceTest` |
| A market decides again within 2 s after its leader is killed or its writes slow down | `FAILOVER` | 24 | **2** | `FailoverTest` |

The counts cover four runs of 0.2.0 with `--faults 100`, each on five or six cores of a busy machine:

- `--seed 1 --clock-speed 360`
- `--seed 3 --moves --standby --tls`
- `--seed 4 --standby --retention-seconds 120`
- `--seed 5 --moves --tls --extra-workloads sells,relief,fixed_power,negative_capacity,republication`

The 2 s bound on failover is not always met. Seed 4 **failed** it, with waits of 2.1 and 3.6 s after slow writes.
So did a fifth run, `--seed 6`, with 4.2 s. Moving feeders have no bound.

Seeds 1 to 25,000 of each of the four workloads of `FaultSimulationTest` passed on 0.2.0.

`tools/plant_faults.py` shows that the check can fail. It plants 15 bugs in scratch copies of the sources, such as an
acknowledgment before the commit, or a missing forecast that counts as zero. The check fails for all 15.
A missing fsync can instead stop every replica, which the script reports as a miss because no client saw lost data.

## The tests of the limits

| Limit | Promise | Test |
|---|---|---|
| A shard cannot know what another is trading, or which headroom is in flight | While supply, base load and limits are unchanged and all relief is bought, homes together pay at least the merit-order cost. On one shard the supply spread is zero. Only an order that names a quote is sure of its price | `MoneyPropertiesTest`, `SupplyCostPropertiesTest`, `VersionedQuoteTest` |
| A shard that is cut off cannot learn of a republication | It trades on the curve that it has | `CutOffSupplyTest` |
| Two shards cannot commit at one instant | Trades or releases on different feeders that fit only together wait, and show as queued or pending | `ReliefHeadroomTest`, `OneSidedNettingTest` |
| Fills that an earlier release netted in both directions of a slot, on different shards, can only be curtailed in turns, each within the headroom of both directions together | No turn exceeds a limit in effect. Without unsold headroom the fills stay firm, even in an outage, and a change of that market stays pending with its excess shown, until a limit rises or the slot ends | `InterruptedTradesUpgradeTest` |
| A seller of relief fills before its buyer. A derating, a removal, a recovery or the slot's end can then prevent the purchase | The rent account pays the premium, which settlement and `audit` show as the unfunded premium. It also pays any loss on the price of that energy, which after the slot's end falls to the supply spread. The supplier loses nothing | `InterruptedReliefTest` |
| Only a feeder can curtail its own fills | Levels hold among the reachable feeders | `FirmFlowTest` |
| An inflated order and a larger need have the same commands | A larger order gains energy, but no larger share of it. Late cancels are penalized once they are routine, whatever their reason | `StrategyTest` |
| An unfinished slot has no final settlement | `fleet`, `merge` and `replay` write the start of the first such slot to `finality.csv` | `FleetRerunTest`, `ResultMergerTest` |
| A suspension that stops both clocks of a leader leaves no trace. If it is under the election timeout of 0.7 s, a quote up to 1.7 s old can execute | No quote older than 1 s executes while the monotonic clock or the wall clock runs | `SuspendedLeaderTest` |
| A group that hears nothing of a recovery cannot know of it | Its replicas stop at their first contact with the new epoch | `RejoinTest` |
| A parent that hears nothing of a child's recovery cannot know of fills whose cancel was lost | Until first contact a limit can be effective below that flow. From then on no change is confirmed until the flow is reported, and any excess is shown and curtailed | `RecoveryHoldTest` |
| A cell that is cut off cannot learn of a revocation | It trades and derates with the tokens that it has, and lifts no restriction | `TokenReachTest` |
| No timeout holds on a machine that gives a node no CPU time | The bound on failover applies to every cell that gets CPU time, also one that is busy with its own load | `FailoverTest`, `SlowLeaderDetectorTest` |

## The supply spread in numbers

A slot has 100 kW of base load. Supply is 120 kW at £50/MWh and then £300, so 10 kWh are cheap. Two equal feeders on different shards hold 5 kWh each.

| Step | Home pays | Supplier | Supply spread | Release margin |
|---|---|---|---|---|
| A, on the first feeder, buys 8 kWh: 5 at 5p and 3 at 30p. On one shard it would pay £0.40 | £1.15 | £1.15 | | |
| A round gives each shard 4 kWh of load. B, on the second feeder, buys 1 kWh at 5p | £0.05 | £0.05 | | |
| The cheap tranche is republished at £80. The 9 kWh on the old curve have cost £0.45 | | −£0.75 | £0.75 | |
| B cancels. The energy is now worth 8p, and B gets back 5p | −£0.05 | −£0.08 | | £0.03 |
| Total | £1.15 | £0.37 | £0.75 | £0.03 |

## Benchmark methods

### Several machines

Prepare a deployment, copy it to every host, and run the same command on each. The directory holds the cluster's keys. Hosts need Java and Bash.

```sh
tools/cluster_benchmark.sh prepare deployment s1,s2,s3,s4,s5,s6 load1,load2

## On every host:
deployment/cluster_benchmark.sh run "$(hostname)" work --devices 2000000 --seed 1 --rate 4000 --duration-seconds 600

## With each load host's work/part-N.json:
./gridmarket bench merge part-1.json part-2.json --output bench.json
```

A server host runs its node until it is signalled. Each load host runs some of the clients, and only the merge can check limits and
settlement. For a run with a slot boundary, give `prepare` a clock start: `2027-01-12T18:30:00Z` minus the boundary's offset, the warm-up
and the time to fill the book. `slotBoundarySecond` reports where the boundary fell.

On machines of different speeds, rebalance during a long warm-up: on a load host whose run writes to
`log`, `deployment/cluster_benchmark.sh rebalance log 70` does so after 70 s. To audit the run, use `cluster pause`
and `cluster backup` with `deployment/cluster/cluster.json`. `bench scenario` writes the scenario as files.

### Where the time goes

Two scripts report when each node finished each phase, and how it used its core. The journal has the results.

```sh
tools/record_time_use.py node node-1 --pid NODE_PID --output-directory times &                  # beside each node
tools/record_time_use.py progress cluster.json log --pid BENCH_PID --output-directory times &   # beside a bench that writes to log
tools/report_time_use.py times --herd-start-seconds 60                                          # with all hosts' files in times
```

### Other paths

`./gridmarket bench probe PATH --cluster cluster.json` times one path on a benchmark's cluster. Never run it on a real market.

| `PATH` | What it times |
|---|---|
| `supply` | 20 changes to the last open slot's price, until the quotes of 2,000 feeders show them at the client |
| `headroom` | 100 orders for a feeder's whole limit, until each has 90% of what it gains from siblings. A running benchmark reports their fills as violations |
| `events` | One subscriber that reads the whole history |

`tools/etcd_benchmark.py --rate 15000` puts an open-loop load on three etcd members with the same pinning.

## The cost of the history

The archived log adds 10 bytes for each command, or 20 to 60 if hundreds of feeders are on another shard than their parent.
Compressing both takes about 1.6 µs of CPU for each command on each replica, and expiry 2.5 µs. Reading one event of a compressed segment
takes 1 ms. These figures are for the data of `bench --devices 1000000 --rate 20000`, on a busy AMD EPYC VM.
