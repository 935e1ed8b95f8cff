# Where the time goes at full size

## The question for separate machines

Twelve pinned nodes on one 32-core machine cleared the peak with a p99 of about 90 ms, and a herd with 17.7 s. Those nodes have equal cores, loopback for a network,
and one disk, so they differed by under 4 points of CPU and showed no tail. Do twelve one-core machines clear the same load over a real network, and do the slowest set the time?
Twelve servers are the target's least size. Three load hosts of eight cores send the load.

## Method

Twelve one-core, 4 GiB AMD EPYC virtual machines, 4 million devices, 100 clients, TLS and fsync. The network has a round trip of 2 ms, and is a tunnel that runs on each
machine's own core, so a packet costs more than on a physical network. Processors can differ by a factor of two. Each table is one run
[on several machines](former-figures.md#several-machines), [recorded once a second](former-figures.md#where-the-time-goes):

```sh
--devices 4000000 --seed 8102 --rate 40000 --warm-up-rate 20000 --warm-up-seconds 60 --duration-seconds 120 \
  --herd-start-seconds 60 --herd-seconds 10 --slot-boundary-seconds -1 --timeout-seconds 300
```

### The limits

These are computed from [the prototype's](data-plane-study.md) and the engine's measurements, which were made on loopback.

| Phase | Count | Limit |
|---|---|---|
| One command | A round trip to the leader, a round trip to a follower, and one fsync: 2 + 2 + 0.4 ms | 4.4 ms |
| CPU for one command | The engine's floor of 0.5 µs on two replicas, and 1.9 µs for transport, log and history | 2.9 µs |
| Fill the book | 4 million commands at 2.9 µs on twelve cores | 1 s |
| Peak | 40,000 commands/s at 2.9 µs on twelve cores | 1% of each core |
| Herd | 4 million commands need 1 s of the cores, so their arrival sets the time | 10 s |

## At `8600fdf6`

No violation and no undecided command. The shares are the mean percentage of a node's core, until 90% of the nodes had finished.

| Phase | Limit | Half finished | 90% | Last | Computing: markets; JIT and GC; other | Sending: the node; kernel and tunnel | Disk | Waiting: hypervisor; input |
|---|---|---|---|---|---|---|---|---|
| Fill the book | 1 s | 54 s | 55 s | 56 s | 40; 17; 6 | 11; 14 | 3 | 9; 0 |
| Peak, 40,000/s | 4.4 ms | p50 120 ms | | p99 885 ms | 24; 5; 5 | 15; 30 | 3 | 15; 2 |
| Herd, 400,000/s for 10 s | 10 s | 64 s | 68 s | 82 s | 36; 8; 5 | 14; 22 | 2 | 14; 0 |

The peak's figures are those of the median second; the worst second had a p99 of 5.5 s. The herd's commands had a p50 of 15.6 s and a p99 of 70 s.
One load host sent over 1% of its commands more than 10 ms late, by at most 144 ms. "Kernel and tunnel" is the core's busy time outside the node's process, and includes the recorder.

**The machines were busy, not waiting, and the tail is short.** No node was idle for more than 9% of any phase, and none waited measurably for its disk.

**Why the last were last.** The book fills at the pace of the clients' windows, so all nodes finish together. In the herd, the last node led no more commands than the mean
(474,000 against 488,000). It had the most steal time (18%, against 11 to 17), and its batches waited longest at the leader (5.7 s). It was already the slowest at the peak, with 337 ms
against a median of 61. So it was a slower machine with no reserve. Its 14 s are a sixth of the phase; the other 58 s above the limit are common to all nodes.

**What follows.** Each node needs less to do, in this order:

1. Packets. Sending, the tunnel and steal time are 60% of a core at the peak, against 29% on loopback. Even at 20,000/s the median was about 80 ms, so this cost follows rounds and clients, not commands.
2. The markets, on two replicas: 24% at the peak, and 36 to 40% when commands queue.
3. Compilation: 8 to 17% whenever a new kind of work begins.

### The same load on one machine

Twelve pinned nodes on an idle 32-core machine, seed 8101, with a slot boundary in the herd. Threads were sampled every 2 s, and finishing times were not recorded.

| Phase | Result | Leader; followers | Event loop and softirq | Raft and log | JIT | Idle or disk wait |
|---|---|---|---|---|---|---|
| Peak | p50 33 ms, p99 86 ms in the median second | 18; 17 | 29 | 9 | 3 | 20 |
| Herd | p50 3.4 s, p99 17.7 s | 47; 13 | 17 | 4 | 12 | 0 |

**Wrong guess:** that loopback shows the order of the costs. There the markets lead, and on separate machines the packets do.

## After the cuts

The question: on loopback, a cell's capacity has doubled. Loopback hid the cost of packets before, so does the gain hold on separate machines? If the peak is near its target there,
does it stay so through a wind drop, a storm, the gate and a slot boundary, with measurements from every node?

### The same run at `c8a2aa22`

Other machines of the same kind, with a round trip of at least 1 ms. No violation and no undecided command.

| Phase | Limit | Half finished | 90% | Last | Computing: markets; JIT and GC; other | Sending: the node; kernel and tunnel | Disk | Waiting: hypervisor; input |
|---|---|---|---|---|---|---|---|---|
| Fill the book | 1 s | 53 s | 53 s | 56 s | 36; 17; 7 | 11; 16 | 3 | 7; 3 |
| Peak, 40,000/s | 4.4 ms | p50 72 ms | | p99 176 ms | 24; 5; 6 | 16; 26 | 3 | 10; 10 |
| Herd, 400,000/s for 10 s | 10 s | 35 s | 60 s | 61 s | 31; 6; 5 | 14; 26 | 3 | 14; 0 |

The peak's worst second had a p99 of 0.8 s. The herd's commands had a p50 of 7.0 s and a p99 of 39 s. The rows cover the ten nodes that led a shard during the peak.
A node that lost its leadership counts as finished, so the herd's median is too early by an unknown amount.

**The gain holds only in part, and the peak still misses 100 ms.** The herd now has a tail: 26 s from the median to the last. The [slow-leader rules](slow-leader.md) moved shards off
at least three nodes, from the book's filling on, and the preferred leaders took them back, two or three times each. Three nodes led two shards for most of the peak. The two nodes that finished
last led no more commands than others, and had 14 and 16% steal time. Why they were last is not established.

### Pushed further

The same machines and commit, for 700 s at 40,000/s, seed 8103, with `--measurements --wind-drop-seconds 200 --storm-start-seconds 350`, across a gate and a slot boundary.
All 28 million commands were decided, and all 930 deratings became effective. The merge checked limits and settlement; `audit` did not run.

| Measure | Result |
|---|---|
| Median second | p50 120 ms, p99 885 ms |
| Worst 10 s, in the storm | p99 37 s |
| Oldest quote at a client | 8.5 s; none over 1 s executed |
| Use of a core | Markets 24; JIT and GC 4; other 5; the node's sending 15; kernel and tunnel 34; disk 2; steal 14; idle 2 |

One load host sent too many commands late, by at most 66 ms. The run was slower than the one before from its warm-up on. No run separated the measurements from the machines' own variation.

It found two faults that no smaller run had. `bench merge` could not read a result with a storm. And one cancelled order, which had never traded, was charged £0.0002 with no change of power.

## With long rounds for the whole cell

The question: in a local model with a tunnel on each node's core, keeping a cell in long rounds cut its packets by a third, and brought p99 under 100 ms. The model's cost for a packet is a guess, and it has no hypervisor.
Does the gain hold on twelve machines, and do shards now stay with their leaders through a herd?

The first run was worse than the last, on other machines. So a second question: are the machines slower, or the code? `65e27336` and the newest code then ran on the same twelve.

One run each, in this order, with seed 9102, a warm-up of 120 s at the peak, and 95 s measured. The recorder ran at nice 19 and read no metrics, so there are no finishing times. No run had a violation or an undecided command.

| Commit | Fill the book | Median second: p50; p99 | Overall p99 | Worst second's p99 | Transfers by the slow-leader rules |
|---|---|---|---|---|---|
| `edeb6d71`, long rounds | 106 s | 88; 631 ms | Not computed | 11.4 s | 44, with a herd |
| `65e27336`, before them | 76 s | 95; 475 ms | 1,475 ms, with 2,474 refusals | 13.6 s | 25 |
| `46503360`, also with events on the answer, paced copies and deferring standbys | 84 s | 68; 247 ms | 401 ms | 1.0 s | 22 |

| Mean share of a core, % | Markets | Event loop | JIT | Kernel, tunnel and other threads | Steal | Idle |
|---|---|---|---|---|---|---|
| `65e27336` | 24 | 16 | 4 | 34 | 15 | 7 |
| `46503360` | 21 | 15 | 3 | 35 | 10 | 16 |

The first run's herd had a p50 of 15 s and a p99 of 66 s. Its nodes received about 2,000 TCP segments a second, where the model had 1,300.

**These machines were slower than the last twelve:** nearly the same code had 176 ms there, and 475 ms here. The newest code is better on them, but its steal time was also 5 points lower, so one run does not give the size of the gain.
The peak still misses 100 ms, and shards still change leaders, most often by the rules for saturation and slow entries. The book filled more slowly in both newer runs, which was not traced.

**Wrong guess:** that long rounds alone would bring the peak near its target, as in the model. The model has equal cores and no steal time, which on these machines ranged from 7 to 25%.

## What stands in the way

| Obstacle | Measurement on these machines |
|---|---|
| Packets and wake-ups take half a core at any rate | At 20,000/s a node handled 1,300 to 1,650 packets a second each way, and about 10,000 context switches. The node's sending, the kernel, the tunnel and steal time are 52 to 63 points. A node has about 33 clients, and answers each in every round |
| Ticks, not commands | In two profiles of 25 s the apply threads took 32 and 35% of a core. Commands were 4 to 5 points, and the markets' turns 15 to 18, of which curves were 6 to 7 |
| Compilation | 7 and 14% in those profiles, three minutes after the start, and 17% while the book fills |
| No reserve | With 2 to 10% idle, a storm or a change of leader queues commands for tens of seconds |

The herd is six times its limit, the median command sixteen times, and filling the book over fifty times. Runs on 48 and 1,000 machines wait until twelve clear the peak.

### Three pinned nodes

`8600fdf6` and `7ed4801c` ran alternately on an idle machine, three times each, at 90,000 commands/s for 120 s. p99 fell from 65, 46 and 25 s to 0.7, 1.5 and 3.2 s. The third of the newer
runs waited 63 core-seconds for its host. In the other two, most seconds had a p99 of 45 to 85 ms. All three stalled for several seconds after 85 to 100 s, and one also after 50 s.
No profile covers those stalls. On a busy machine, such stalls [coincided with a standby's copy](standby-replica.md) of a snapshot.

**Wrong guess:** that steps of 14 s show the capacity. They passed 105,000/s in two runs of three.

### Without the stalls

[Background work](background-work.md) caused them. At `e3a1e8e4`, one run on an idle machine held 27,000 commands/s per core for 120 s with a p99 of 85 ms. **The target of 45,000 is missed, and 30,000 has not been shown.**
The cores are now full. These are the mean shares of a core from `/proc`, in percent.

| Commands/s per core | Leader | Follower | Event loop, log and other threads | Compilers | Snapshots, compression and standby | Collector | Idle |
|---|---|---|---|---|---|---|---|
| 20,000 | 20 | 19 | 30 | 5 | 4 | 1 | 19 |
| 27,000 | 26 | 24 | 32 | 5 | 2 | 1 | 8 |

Each further 1,000 commands/s cost about 1.9 points, so 45,000 would need about 1.25 cores. It takes a third less work on the two executing replicas and the event loop together.
A profile at 30,000 on a busy host divides the replicas' time as follows.

| Work | Share, % |
|---|---|
| Deciding commands | 38 |
| Prefetching for them | 20 |
| Feeders' turns and ticks, of which about half rank queues and build curves | 30 |
| `DecisionIndex`, the memory estimate, messages, history and the rest | 12 |

Young collections take 22 to 33 ms every 2 to 4 s, and so add directly to the p99. Two thirds of that time scan dirty cards. A node allocates 140 MB/s at 22,000 commands/s, and no site has over 4% of it.

## On 48 and 243 machines, at `df5d15db`

**Questions.** Twelve one-core machines miss the peak's p99 of 100 ms. Do more machines cure that? What breaks there under a storm and machine failures?
Does a cluster of hundreds load, trade and back up? 1,000 machines were not available, so that size remains untested.

**Method.** One core and 4 GiB a node, 4 million devices, 100 clients, TLS, fsync and default settings, through `tools/cluster_benchmark.sh`,
with `tools/record_time_use.py` beside each node. The network is a tunnel on each node's own core, with a round trip of 1 to 2 ms. Steal time ranged from 1 to 46%.
**Each column is one run.** The load hosts sent 0.3 to 1.6% of the commands over 10 ms late, by at most 191 ms, and the recorder adds load, so the latencies are overstated.

```sh
common="--devices 4000000 --rate 40000"
A: $common --seed 9301 --warm-up-seconds 90 --duration-seconds 150 --herd-start-seconds 70 --herd-seconds 10 --slot-boundary-seconds -1
B: $common --seed 9302 --warm-up-seconds 60 --duration-seconds 360 --measurements --wind-drop-seconds 40 --storm-start-seconds 90
C: $common --seed 9303 --warm-up-seconds 90 --duration-seconds 170 --herd-start-seconds 60 --herd-seconds 10 --slot-boundary-seconds -1 --storm-start-seconds 120
```

### Where the time goes

The limits are counted as above: 4.4 ms for a command's two round trips and one fsync, 2.9 µs of CPU for each command, and a herd's own 10 s.
The shares are mean percentages of a node's core.

| Phase | Limit | Half finished; 90%; last | Computing: markets; JIT and GC; other | Sending: the node; kernel and tunnel | Disk | Waiting: hypervisor; input |
|---|---|---|---|---|---|---|
| A, 48 nodes: fill the book | 0.24 s | 24; 34; 46 s | 21; 22; 9 | 11; 18 | 2 | 8; 9 |
| A: peak, 830 commands/s a node | 4.4 ms | p50 48 ms, p99 297 ms | 5; 3; 10 | 12; 25 | 3 | 8; 33 |
| A: herd | 10 s | p50 0.37 s, p99 11.5 s, longest 17.6 s | Not isolated | | | |
| C, 243 nodes: fill the book | 0.05 s | 16; 19; 37 s | 10; 25; 8 | 14; 23 | 1 | 12; 6 |
| C: peak, 165 commands/s a node | 4.4 ms | p50 44 ms, p99 176 ms | 3; 3; 9 | 10; 29 | 3 | 5; 37 |
| C: herd | 10 s | p50 0.16 s, p99 0.94 s, longest 3.3 s | Not isolated | | | |

The peak's figures are those of the median second. "Other" includes the followers' and standbys' own apply threads. `report_time_use.py` gives wrong finishing times for a herd
when leaders change (79 s for a herd whose last answer came within 28 s), and then fails with a division by zero.

- **Five times the machines saved a node almost nothing.** It was about 66% busy at 830 commands a second, and 62% at 165. The cost follows rounds, ticks and clients, not commands.
- **The p99 is a tail of slow machines.** At A's peak, a batch waited 6 to 25 ms at 40 of the 48 leaders. The five slowest, at 54 to 230 ms, had 9 to 46% steal time, and four of them were 5 to 11% idle.
  The first cell, which also hosts the control shard, was 93 to 96% busy in A and 94 to 99% in B.
- **The last to fill the book** in A had led 203,000 commands against a mean of 83,000, while a peer in its cell led 734, and it had 16% steal time.
- **Leaders change with no fault:** 12 to 19 times a minute at A's peak, and 9 to 27 at C's. Single entries took up to 18.7 s on followers.
- **Prices did not refresh every second.** Clients held quotes of up to 3.8, 4.0 and 3.0 s. None over 1 s executed.

### Faults and operator calls

No run had a violation or an undecided command, and all 930 deratings of each storm became effective. The audit of B's backup passed: 20.8 million decisions, in 249 s on eight cores.

| Event | Result |
|---|---|
| B (45 nodes and 3 spares), the 150 s before any fault | p99 437 ms in the median second; the longest command took 4.3 s |
| A node loses power and restarts; another is cut off for 15 s | Commands waited up to 3.4 and 2.3 s |
| Three nodes of three cells are lost, one of them with the control shard | Up to 4.3 s. **While the spares joined, up to 8.1 s,** and p99 was 1.2 to 1.8 s for 30 s |
| Their replacement | 83 of 93 membership changes failed with "failed to catch up" and were repeated. The last began 80 s after the loss, and one spare still had a backlog at 128 s |
| `wait-ready`, after the load had ended | In B, one shard returned to its preferred leader only after four minutes, and others kept leaving theirs. In C, which had no fault, it had not returned after 30 s |
| C: load; status; a parameter change; backup; pause; resume; settlement | 34; 2; 2; 32; 6; 3; 16 s |

### The fixed cost

Mean points of a core on the 48 machines.

| Part | No commands | 845 commands/s |
|---|---|---|
| Kernel, tunnel and recorder | 13 | 25 |
| Steal time | 6 | 8 |
| Event loop | 7 | 12 |
| Three replicas' markets | 7.5 | 11.5 |
| Raft and log | 4 | 4 |
| Compilers, still warming up | 9.5 | 3 |
| Other | 3.5 | 3 |
| Busy | 50 | 66 |

## Release 0.4.0

**The question for one 32-core machine.** Do the stalls under overload end once no thread starves and each entry's work is bounded, and what does each change gain alone?
Each load test needs five to eight cores of its own.

**The question for 48 machines.** A model on one machine has a guessed cost for each packet, and no hypervisor. With fewer transfer rules and fewer packets, do real machines keep their leaders,
use under 40% of a core, and clear the peak with a p99 of 100 ms? Machines differ by a factor of two, so the old and the new build run on the same ones.

### The runs

48 and twelve one-core machines, each group with three load hosts of eight cores, and a round trip of 2 ms. Each row is one run, and each group's rows ran in this order on the same machines.
No run had a violation or an undecided command, and the energy served differed by at most 0.2 points for equal seeds. The load hosts sent up to 1.6% of the peak's commands over 10 ms late on 48 machines, and up to 2.8% on twelve.

```sh
--devices 4000000 --rate 40000 --warm-up-seconds 75 --duration-seconds 110 --herd-start-seconds 60 --herd-seconds 10 --slot-boundary-seconds -1 --timeout-seconds 200
```

| Machines | Build | Seed | Peak's median second: p50; p99, ms | Busy; of which steal, % | Leader changes in the peak's minute; from the herd on | Herd: p50; p99, s | Oldest quote, s |
|---|---|---|---|---|---|---|---|
| 48 | `adb5f1cb`, before | 9401 | 50; 175 | 67; 9 | 15; 24 | 0.24; 9.5 | 2.5 |
| | `a89b3900`: new priorities, transfers, rounds and budgets | 9401 | 65; 224 | 63; 7 | 4; 1 | 0.29; 7.9 | 1.6 |
| | A: and [standbys without bursts](thread-priorities.md), and [two changes undone](fixed-cost.md#each-change-on-separate-machines) | 9403 | 52; 185 | 58; 9 | 2; 1 | 0.28; 8.7 | 2.0 |
| | `adb5f1cb` | 9403 | 53; 212 | 65; 8 | 7; 25 | 0.58; 14.3 | 8.5 |
| 12 | `adb5f1cb` | 9401 | 59; 168 | 76; 7 | 5; 3 | 14.0; 53 | 2.5 |
| | `a89b3900` | 9401 | 101; 620 | 83; 10 | 0; 2 | 8.9; 58 | 2.9 |
| | A | 9403 | 68; 528 | 75; 7 | 3; 5 | 8.8; 79 | 3.1 |
| | B: A, and [a transfer from a full core](leader-changes.md#on-separate-machines) | 9403 | 57; 192 | 70; 7 | 2; 3 | 8.9; 67 | 3.7 |

**Leaders stay, and a node has 6 to 9 points more reserve, but the p99 has not improved.** Every target in this table is missed. On twelve machines the herd's p99 and its oldest quote are worse than before. B did not run on 48.

| Phase | Limit | Half finished; 90%; last | Computing: markets; JIT and GC; other | Sending: the node; kernel and tunnel | Disk | Waiting: hypervisor; input |
|---|---|---|---|---|---|---|
| A on 48: fill the book | 0.24 s | 22; 25; 28 s | 25; 28; 5 | 11; 15 | 1 | 9; 6 |
| Peak | 4.4 ms | p50 52 ms, p99 185 ms | 7; 3; 4 | 11; 22 | 2 | 9; 41 |
| Herd | 10 s | 10; 13; 18 s | 25; 12; 4 | 13; 23 | 2 | 13; 7 |
| B on twelve: fill the book | 1 s | 64; 71; 71 s | 31; 20; 6 | 9; 16 | 2 | 8; 7 |
| Peak | 4.4 ms | p50 57 ms, p99 192 ms | 19; 3; 5 | 14; 21 | 2 | 7; 29 |
| Herd | 10 s | 41; 53; 53 s | 35; 7; 4 | 13; 23 | 3 | 14; 2 |

"Markets" now includes the followers. The finishing times omit seconds in which a node's metrics did not answer, so a herd's are too early on twelve machines, whose last answer came after about 71 s.

**Why the last were last.** In the herd on 48 machines, the last three nodes led no more commands than the mean, and had no idle time and 16 to 17% steal time. At the peak, a node's steal time was 3% in the median second, 30% in the worst tenth, and 50% in the worst hundredth.

### Faults

One run of `a89b3900` on 45 nodes and three spares, for 230 s with measurements, a drop in supply and a storm, seed 9402. It had no violation, refusal or undecided command, and all 930 deratings became effective. `audit` did not run.

| Event | Longest wait | At `df5d15db`, on other machines |
|---|---|---|
| No fault | 4.3 s, when a leader lost 68% of a second to steal time and its cell held elections | 4.3 s |
| The storm | 1.4 s | |
| A node loses power and restarts | 2.5 s | 3.4 s |
| Three nodes of three cells are killed | 1.7 s | 4.3 s |
| The spares join | 2.0 s. No membership change failed to catch up | 8.1 s |

### What stands in the way

| Obstacle | Measurement |
|---|---|
| The worst machines set the p99 | Of twelve separate cells at this rate, half had a p99 of 73 to 123 ms, and half 136 to 313. A round waits for the relay, the leader and a follower, so a pause of any one delays it |
| Packets | 33 of a node's 58 points at the peak, and 36 in a herd. Each client sends each cell about one command in a round, so most commands have packets of their own |
| Compilation | 12 points in a herd, which runs code for the first time, and 28 while the book fills |
| A herd exceeds twelve cores | They were 98% busy, and the markets got 35 points |

**Wrong guess:** that a model with a tunnel and steal time would rank the changes as the machines do. It missed the standbys' bursts and the full cores that kept their shards, and credited two changes that gained nothing.

### The overload reproductions

On `3a97c65e`, four tests at a time shared a slower 32-core machine. Each ran once, except the last.

| Case | Result |
|---|---|
| 100 exports at once | All done after 47 s. A command took up to 5.9 s, and a quote was 2.3 s old |
| An outage of a feeder with 100,000 orders | Effective after 6 s |
| 60 lagging readers | Quotes up to 0.8 s old |
| A backup of a saturated cell | 18 s, at 18,700 decisions/s. `adb5f1cb` had none after 215 s, at 21,000 to 45,000 in the same first seconds, and more later. Whether the new build decides fewer under overload is not known |
| A restart in a saturated cell | Ready after 54 s |
| A supply point's outage | **Failed:** a quote was 2.4 s old, against the test's limit of 2 s |
| A parent of 9,000 feeders | **Failed** twice, with quotes of 1.3 and 1.5 s against 1.25. `adb5f1cb` had 1.0 and 2.4 s |
