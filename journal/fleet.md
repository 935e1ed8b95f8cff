# Fleet

## Result files from markets that keep trading

`settlement.csv` must cover exactly the events in `fills.csv`, but queued orders fill at any time.

| Option | Verdict |
|---|---|
| Wait until the markets are quiet | Not built: with `--until` at the peak they never are |
| Compute settlement from the received events | Not built: it would check nothing about the cluster's ledger |
| Each shard returns its settlement with its history position | Chosen. Events that arrive during the request are held until the position is known |

The shards' positions are read concurrently but not atomically. If one shard answered long after another, the files could hold
a fill without the release that freed its headroom. A read that takes longer than a tick, as in a failover, is repeated once.
That makes such a cut unlikely; it does not exclude it.

## Resuming

| Option | Verdict |
|---|---|
| A checkpoint file | Not built: it is wrong after a crash, or with another output directory |
| Number each device's rows and omit those below its next sequence | Not built: one command from another client would drop a row |
| Match rows with the history's decisions by a 64-bit hash of their content | Chosen. The fleet reads the history anyway, for `fills.csv` |

Sending overdue supply and limits again in order is not harmless: between a superseded limit and its replacement a market
may curtail. They are coalesced into their net effect first.

## Partitions

Splitting by device or feeder balances load best, but a shard sums the rent of an ancestor over all its feeders, so a partition
could not write a settlement that matches its own events. Partitions take whole shards.

## Live models

- A model learns its orders and schedule only from events, so a restart or an outage needs no further code.
- Habits are hashed from the device id and the day instead of stored. The schedule is one `long[]` of power steps. Devices plan
  in a shuffled round robin instead of on timers.

## Runs on six nodes

Six node processes on one shared 32-core machine, at commit 7e94964 plus the partition fix. Markets were spread over all six
shards. `node-1`, the leader of the control shard and of shard 1, was killed with SIGKILL during the run and stayed down.

```sh
./gridmarket generate evening-peak --scale 0.025 --seed 21 --output-directory S
# or
./gridmarket import sessions trondheim-apartments.csv --time-zone Europe/Oslo --overlay-date 2025-01-08 --output-directory S
./gridmarket import prices elexon-system-prices_2024-10-01_2025-03-31.csv --output-directory S

./gridmarket cluster start --nodes 6 --scenario S --data-directory D --base-port 25000 --clock-speed X
./gridmarket fleet S --cluster D/cluster.json --output-directory O
./gridmarket cluster stop --data-directory D
./gridmarket replay --data-directory D --output-directory R
./gridmarket audit --data-directory D
check_run.py S O --grace-ms $((5000 * X))
```

| | `evening-peak` | Trondheim sessions |
|---|---|---|
| Devices, markets, clock speed X | 100,000, 235, 400 | 5,355, 16, 1,000 |
| Rows, decisions, refusals | 521,840, 521,840, 0 | 6,827, 6,827, 5 |
| Rows of `fills.csv` | 623,717 | 31,727 |
| Violations: independent checker, `audit` | 0, 0 | 0, 0 |
| Both files against `replay` | Byte-identical | Byte-identical |
| Buys served: all, gold, silver, bronze | 90.5, 100, 95.7, 76.1% | 98.7, 99.7, 99.3, 97.0% |
| Longest lag from a row to its decision, in real time | 4.4 s | 11.1 s |

The checker's grace is 5 s of real time, which at these speeds is 33 and 83 minutes of market time. These runs therefore say
little about how fast a derating or a cancel takes effect. The Trondheim lag matches the fleet's own start on the busy machine:
its first fill came 10.6 s after `cluster start` returned.

## A million live devices

Three nodes, `evening-peak` at scale 0.25 from 18:00 to 18:30 at speed 10, with a wind drop and a herd: 2,320,034 commands, no
refusal, and a clean `audit` by the build that wrote the logs. A later build with changed market rules reported 1,188
violations on the same logs, because it replays them with its own rules. Audit with the build that wrote the data.

## "Fill after a cancel" in the documented live run

The getting-started page ran the night at speed 240, and the independent checker reported up to four fills after a cancel.
The suspects were the result files and the speed. The files were byte-identical to those of `replay`. In the first case, an
order row at 18:29:30 was decided at 18:30:06, after 150 ms of real time, and its cancel row at 18:29:41 at 18:30:27, with a
release. The checker allows 5 s of market time, which at that speed is 21 ms: less than a commit on a busy machine.

All runs used the SimBench network with 13,439 rows, on four cores shared with a test suite.

| Option | Longest lag, market time | Violations at the default grace |
|---|---|---|
| Whole night at speed 240 | 115 s | 4 |
| Speed 1 from 17:58, with about 3,400 overdue rows | Not measured | 7 |
| Speed 1 from 17:00, with 1,298 overdue rows | 3.8 s | 0 |
| Speed 1 from 16:30, with three clusters at once. Chosen | 3.0, 3.7 and 5.3 s | 0, 0 and 0 |
| Send rows early, or write the rows' times into `fills.csv` | Not built: the files would no longer say what happened | |

Real time alone was expected to be enough, and was not. Overdue rows meet nodes that have compiled nothing yet, and a
device's commands go one at a time, so a cancel waits for all amendments before it. The chosen run is not immune
either: on a starved machine, a cancel among its first rows can still take over 5 s.

## Reruns

A rerun matched rows with the history by content, and guessed the rest: a decision had to follow the row's time within a clock tolerance, and a row that was sent again
invalidated later matches of its order. Each rule answered one case of an edited file, and an edited placement still repeated its cancel, which removed a later order.

| Option | Why not |
|---|---|
| The last sent row in the control state, updated during the run | A write for every few seconds, a fleet that stalls without the control shard, and the rows in flight at a crash are still unknown |
| A file beside the results | Lost with the machine, and one for each partition |
| History positions as the start | Needs every shard at the start, although a partition must run while other cells are down |
| **One record at the start: hash, start time, last row time** | Built |

With the files known to be unchanged, counting equal commands since the start is exact, so both rules went. The start is the earliest committed time of the partitions' shards.
[A node's clock reading](bugs/bug-fleet-start-after-shard-time.md) could follow the run's first decisions.

The first record could have adopted all earlier history, which would continue a run of an earlier release without an option. It would also drop a row whenever any client had once
sent an equal cancel, so that case is refused until the user decides.
