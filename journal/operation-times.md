# Times of operator calls and tools

These measurements stood in the manual until it was shortened. They are of release 0.3.0 before its speed work, unless they name another.
`docs/performance.md` has the current figures.

## Network and device changes

These are ranges of three HTTP calls on the benchmark's grid, with a live order for each device and no other commands. Three nodes and the client share two cores of a busy Intel Xeon VM.

| Call | 1,000 devices | 200,000 devices |
|---|---|---|
| Add a substation | 0.3 to 0.5 s | 0.3 to 0.9 s |
| Switch a feeder to a substation with 70% of its rating, until `reserved` | 2.2 to 4.0 s | 1.0 to 6.6 s |
| Switch it back, until `reserved` | 1.1 to 2.2 s | 2.3 to 2.7 s |
| Confirm a switch, of six | 0.1 to 0.3 s | 0.1 to 1.3 s |
| Lower a substation's rating by 15 to 25%, until `effective` | 1.4 to 1.9 s | 3.0 to 5.6 s |
| Retire a feeder and cancel its orders, until `effective` | 0.7 to 1.0 s | 0.7 to 1.0 s |
| Change a device's rating or owner | 0.1 to 0.2 s | Up to 0.5 s |
| Enrol 1,000 devices | 0.5 to 1.0 s | 0.7 to 1.2 s |
| Create a token | 0.1 to 0.3 s | 0.1 to 0.3 s |
| Explain an ended order | 0.1 to 0.3 s | 0.1 to 0.3 s |

Invoices and live orders have their own. `bench --measurements` times measurements beside a load.

## Uploads

Every feeder is repriced, so the time follows the markets on each node. These are wall times of `base-load --file` with 96 random half hours for each feeder. Three nodes and the command
shared four cores of a busy machine.

| Feeders on the cell | Rows | `--dry-run` | Stored, three runs | Effective, one run |
|---|---|---|---|---|
| 2,250, a cell's share at the documented size | 216,000 | 2.9 s | 7.6, 4.0 and 5.3 s | 5.3 s |
| 9,000 | 864,000 | 4.3 s | 21, 17 and 11 s | 22 s |

The 9,000 feeders were timed again on twelve shared cores, with twelve supply points, one device on each feeder and no orders. Each row is a new cluster, whose first upload meets code that is not compiled yet.
Twelve threads sent a cancel every 0.1 s. The nodes' CPU time includes 5 s after the upload.

| Nodes | Cores that other work kept busy before | Stored, s | CPU of the nodes, s | Longest wait of a command, s |
|---|---|---|---|---|
| 3 | 8.3 | 10.1, 11.8, 10.7 | 68, 72, 65 | 1.9, 2.5, 1.2 |
| 3 | 3.1 | 7.9, 7.3, 6.4 | 65, 62, 58 | 0.9, 2.0, 0.8 |
| 12 | Not measured | 13.5, 11.4, 11.6 | 131, 99, 100 | 7.9, 4.2, 3.0 |
| 12 | 10.0 | 13.7, 9.7, 9.4 | 130, 89, 83 | 8.2, 4.3, 3.5 |
| 12 | 6.4 | 11.9, 8.8, 7.9 | 123, 85, 80 | 6.2, 2.2, 2.4 |

The time follows the free cores. [Attempts to shorten it](change-order.md#uploading-9000-forecasts) found no large cost that could go.

## Invoices

The command keeps 17 bytes for each schedule change and reading in a temporary directory inside the output directory. Its memory grows with the devices, not the period.
It reads all events of the last seven days, however short the period.

These are ranges of three runs on a replayed `evening-peak`. Three nodes and the client share three cores of an Intel Xeon VM.

| Call | 1,000 devices, 31 days: 121,000 changes | 200,000 devices, one day: 1.3 million changes |
|---|---|---|
| `invoice` | 3.0 to 3.7 s | 6.8 to 7.5 s |
| With a reading for 99% of the lines | 3.7 to 4.2 s | 10.3 to 11.3 s |
| `GET /v1/invoices` as CSV | 0.5 to 0.8 s | 6.0 to 6.6 s |

For a month of 200,000 devices, with 40 million changes, the command takes 46 to 71 s on two cores of a busy machine. That is three runs on recorded pages,
without the cluster, whose leaders need about 50 s of CPU for them by extrapolation.

## Live orders

Each device has one order, with 2.3 fills on average. Three nodes and the client share three cores of an Intel Xeon VM, without TLS.
The ranges are of three calls.

| Call | 1,000 devices | 200,000 devices |
|---|---|---|
| `GET /v1/orders` | 0.1 to 0.4 s | 3.4 to 4.3 s (106 MB) |
| The same, while another client sends amendments without a pause | 0.1 to 0.2 s | 4.4 to 4.9 s |
| That client's p99 for a batch of 20, before and during the calls | | 26 ms, 72 ms |
| `gridmarket orders --json` | 1.5 s | 5.2 to 5.5 s |
| `ListOrders` from Python | 0.1 s | 1.3 to 1.6 s |

## The pause of a move

The longest time to an answer, for probe commands sent every 4 ms during a move. Each cell is the median and range of six.

| Move | Moved feeder | Other feeder on the source | Feeder on the destination | Whole move |
|---|---|---|---|---|
| None | 60 ms (46-187) | 59 ms (46-187) | 57 ms (46-85) | |
| 1 feeder, 65-940 devices | 132 ms (108-215) | 51 ms (45-88) | 57 ms (44-68) | 0.2-0.4 s |
| 32 feeders, 9,075-11,975 devices | 291 ms (197-401) | 65 ms (42-93) | 113 ms (64-259) | 0.6-0.9 s |

The load was `bench --cluster ... --devices 200000 --rate 10000 --duration-seconds 25 --seed 52`, which found no violation.
Three local nodes ran unpinned on JDK 17, on a 32-core machine with a load average of 35 to 60. The history was about a
minute long. A longer one lengthens the copy, during which the markets trade.

## Starting a cluster

4 million devices and 9,312 markets on 12 local nodes with TLS, in one run of release 0.1.0 on a 32-core machine with a load average of 80:

```sh
./gridmarket generate evening-peak --scale 1 --seed 4 --output-directory scenario
./gridmarket cluster start --nodes 12 --scenario scenario --data-directory cluster --tls \
  --jvm-option=-XX:MaxRAM=4g --jvm-option=-XX:ActiveProcessorCount=1
```

| Measure | Result |
|---|---|
| First start, from CSV files to all markets quoting | 40 s |
| Resuming the stopped cluster | 19 s |
| Resident memory per node, before any order | At most 586 MiB |

## Node options

A cell is three nodes with the same data, so size each node for its cell's whole share of the devices.

| Resource | Guide |
|---|---|
| Cells | One per million devices, on nodes with one core and 4 GiB. Confirm your peak rate with `bench` |
| Spares | At least one, sized like the others. Without one, a dead node is not replaced |
| Disk | An SSD, because every commit waits for an fsync. Allow 30 bytes for each command of the last nine days, and 8 for each of the last 66, or use an external archive. Measure the growth of `data/` over a day, and keep half the disk free for a quarantined replica |
| Ports | 7400 (HTTPS) and 7401 (gRPC) from clients and nodes; 7402 from nodes only |

The bundle's `jvm.options` assume a Linux machine of the node's own:

| Setting | Effect |
|---|---|
| A heap from 2,600 MiB to 70% of memory, with a 512 MiB young generation | On a smaller or shared machine, add `-Xmx`, and lower `-Xms` and `-Xmn`. With a million devices, `-Xms1g -Xmn128m` takes 1.2 GiB instead of about 2.8 GiB, but pauses for 0.2 to 0.3 s about every ten minutes at 10,000 commands/s, and every minute or two at 72,000 |
| The serial collector | A full collection pauses a node with a million devices for about 0.5 s, and comes about every half hour while the book grows at the peak. If that matters more than capacity, replace `-XX:+UseSerialGC` and `-Xmn512m` by `-XX:+UseG1GC -XX:NewSize=64m -XX:MaxNewSize=512m -XX:MaxGCPauseMillis=40 -XX:G1HeapRegionSize=4m -XX:JavaPriority9_To_OSPriority=11`. In one run at 10,000 commands/s no pause exceeded 75 ms, and the collector took 7% of the core instead of 1% |
| Transparent huge pages, touched at the start | Set `/sys/kernel/mm/transparent_hugepage/enabled` to `madvise` or `always`. Touching takes 0.3 s, or about 8 s on a virtual machine whose host has not yet provided the memory |
| Thread priorities | Leaders yield the CPU to the network and the log. Followers and snapshots yield it to leaders, until a follower has a backlog. The optimizing compiler yields too once the node is ready, for which it runs `renice`. Without root the JVM warns about `ThreadPriorityPolicy`, but lowering a priority works |

## Simulation

`simulate --no-comparison` on `evening-peak`, on JDK 17 and AMD EPYC cores. The target for the full size is 300 s.

| Scale, seed | Devices | Commands | Cores, heap | Wall time | CPU time |
|---|---|---|---|---|---|
| 1, 29 | 4,000,000 | 20,278,568 | 8 of its own, 14 GiB | 226 s | 1,602 s |

This is one run of release 0.1.0, with other work on the remaining cores. Price rounds take most of the CPU time. The first-come comparison is a second run on top.

## A live fleet

One live fleet of 1,000,000 devices on 2,331 markets ran in a 1.5 GB heap, with about 600 MB in use after a collection. Over
30 minutes of market time at clock speed 10, with a wind drop and a herd, it sent 2.3 million commands and used 155 s of CPU.
That is one run of release 0.1.0 against three local nodes on a shared 32-core machine, on `evening-peak` at scale 0.25.

## The dashboard

Measured on release 0.1.0 with 9,312 markets (12 supply points, 300 substations, 9,000 feeders with one vehicle each) and 5,800 live orders,
from `generate evening-peak --network`, `cluster start --nodes 3` and `fleet`. The nodes and headless Chromium 150 shared a
32-core AMD EPYC machine with other work, at a load average of about 20.

| Action, until its data is in the page | Median of 30 | Slowest |
|---|---|---|
| Load the page | 217 ms | 264 ms |
| Open a substation | 79 ms | 111 ms |
| Open a feeder | 81 ms | 127 ms |
| Search | 90 ms | 137 ms |

A visible tab makes 10 requests and reads 71 kB a second; a hidden tab stops polling. A node lists each shard's markets at
most once a second, and filters, sorts and pages that list for all its viewers.

| CPU, ms a second, three runs | 1 viewer | 20 viewers on one node |
|---|---|---|
| Query threads of all three shards | 39 | 59 to 68 |
| That node's HTTP thread | 15 to 17 | 271 to 284 |
| Event loops of all nodes, replication included | 110 to 119 | 266 to 282 |

A listing costs about 4 µs a market. It and the search for a home release the shard's lock every 0.5 ms, so orders do not
wait for the whole scan. Each node that has viewers lists separately, so send all viewers to one node.

## Audit and replay

Both commands stream the logs. `audit` holds the state of all shards at once, and `replay` one shard for each core. Set
the heap with `GRIDMARKET_JAVA_OPTIONS=-Xmx8g`.

| Data | `audit` | `replay` |
|---|---|---|
| 4.5 million commands, 300,000 devices, 3 shards, `-Xmx5g` | 15, 17 and 17 s | 15, 17 and 15 s |

The data came from `bench --nodes 3 --cores-per-node 4 --devices 300000 --rate 70000 --duration-seconds 30 --seed 22`.
Each command had 8 cores of an AMD EPYC VM, with release 0.1.0 on JDK 17.

## Accuracy of the linear limits

The markets add up active power. They do not model losses, reactive power, voltage or phase imbalance.

`tools/check_power_flow.py` puts a run's schedules through power-grid-model's AC power flow. These figures are for seed 1 on SimBench's
rural network MV1.101 with its 90 low-voltage networks (scenario 2), with the profiles of 2016-01-01 and the default margin.

| Figure | `evening-peak`, `--load-scale 3` | `export-congestion`, `--generation-scale 1.2` |
|---|---|---|
| Nodes, and levels | 1,450 and 23 | 1,011 and 19 |
| AC loading ÷ linear loading near a limit, median and maximum | Import: 1.04 and 1.14 | Export: 0.87 and 0.94 |
| Branch half hours that the schedules overload | 0 | 20, all on a line that base load overloads and no schedule uses. Voltage changes add up to 0.5 points |
| Highest loading, and that from base load alone | 104% and 108% | 105% and 105% |
| Voltage | 0.905 to 1.070 pu | 0.959 to 1.095 pu |

The default margin comes from this one network and is not a guarantee. Check your own:

```
python3 tools/check_power_flow.py simbench-directory study results \
    --load-profiles LoadProfile.csv --generation-profiles RESProfile.csv --load-scale 3
```

## The Java client

Against a server that only echoes decisions, `send` carried 400,000 commands/s on 0.6 to 0.9 cores once warm (AMD EPYC, JDK 17, no TLS).
