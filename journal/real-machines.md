# The baseline, the roofline and real machines

## Problem

Every early figure came from one busy machine. The targets are for one-core machines with TLS and a network between them.

## The baseline

The tag `baseline` is commit `766b9034b030`. Three pinned one-core nodes with TLS on an otherwise idle 32-core AMD EPYC, JDK 17,
15 s after a 25 s warm-up, three runs with random seeds. The four rows ran at once, on separate cores and one disk.

| Devices | Offered | Decided per second | p99, ms | Server CPU per command, µs | Firm energy |
|---|---|---|---|---|---|
| 100,000 | 10,000 | 10,012, 9,978, 9,946 | 118, 70, 82 | 288, 223, 252 | 20.7 to 20.9% |
| 100,000 | 30,000 | 26,841, 29,823, 29,837 | 6,095, 123, 207 | 105, 96, 99 | 20.6 to 20.8% |
| 100,000 | 60,000 | 37,535, 52,317, 41,416 | 17,433, 8,651, 17,695 | 65, 53, 57 | 20.4 to 20.8% |
| 1,000,000 | 10,000 | No result within 100 s, with a 5 s warm-up | | | |

No run had a violation. On one-core virtual machines, the baseline took over three minutes to fill a book of a million orders.

## The roofline, recomputed

Costs on a one-core virtual machine. The machines differ by up to a factor of two, and their network is a tunnel that runs on
the same core.

| Term | First estimate | Measured | How |
|---|---|---|---|
| An idle node with a full book | 0 | 10 to 22% of the core, of which the JVM is about half | `/proc/stat` |
| An append with fdatasync | 650 to 1,600 µs | 115 µs of CPU, 370 µs elapsed | `dd oflag=dsync` |
| An entry on one replica, with its messages and thread switches | | About 0.8 ms | 454 fewer fsyncs a second saved about 35 points of CPU |
| Ticks for a million devices | Under 1% | 37 to 60% of the JVM's samples | Profiles while the book filled |
| A command on one replica, with everything else, in a herd | 3.3 µs | 70 µs | 12 saturated nodes decided 57,000 a second |

With 150 entries a second (12%) and the idle cost (15%), 73% of a core is left. If ticks were free and a replica spent the
estimated 3.3 µs on a command, a cell would decide 220,000 a second: **74,000 per core**, not 100,000. The herd reached 4,800.

The first estimate had no term for ticks, and they are the largest. In the profile with a million devices, ticks were 60%,
the compiler 12%, commands 8%, summaries and signals 4%, sockets and TLS 6%, Raft and its log 4%, and codecs, history and
responses together 3%. Neither replication nor the wire format is near a third, so no alternative to them was built. Replication
did reach 69% on lightly loaded shards, and [batching](batching-and-admission.md) was the cause.

## Faults

Three virtual machines, 100,000 devices, 2,000 commands/s, one run each. The checks are those of `bench`, on what the client
received. The logs stayed on the machines, so `audit` did not run. No run had a violation or an undecided command.

| Fault | Worst wait |
|---|---|
| One clock 1 hour ahead for 60 s, and another 10 minutes behind for 70 s, overlapping | 1.1 s, on saturated machines, with no visible step |
| One node cut off for 20 s, later another for 30 s | 1.5 s |
| Power loss, which drops unsynced writes: one node, a second 50 s later, and all three 50 s after that | 90 s |

In the last run the machines were saturated, so a restarted replica had little CPU with which to catch up. The likely cause of
the long wait is that each loss came before the previous replica could vote again. Spare CPU is part of availability.

## Wrong guesses

- That a start time for the load machines could be estimated. Filling a book took from 103 to 240 s, and three runs were lost.
  The load machines now wait for each other.
- That a 1.7 s stall after three minutes was a snapshot or a collection. Neither had run. One tick takes that long on every
  shard every five market minutes, and 2 to 4.5 s at the gate.
- That sending quotes by elapsed time, not on every second tick, would keep them fresher under overload. The oldest was 2.2 to
  2.4 s with it, and 2.2 to 3.1 s without it on another workload. Commit `890e53a` has it; it was reverted.

## Not tried

- Preallocated log segments. Overwriting with fdatasync took 45 µs of CPU against 115 µs for appending, which would save 1% of a core.
- Giving the leader's apply thread priority over the two followers' on the same core.

## After the third round of optimization

Commit `b7155aa` unless stated; `9559577` differs only in a feeder's expected demand on its first day. [The figures of that time](one-client-figures.md) have the commands,
the thirty minutes and the probes. The data was on the plain virtual disk. No run had an undecided command. The run with the headroom probes counted
930 violations, and the 20 examples that it kept all name the probe's devices. The other runs had none.

### Five cells

Each entry is the offered rate in thousands, the p99 in ms, and the followers' lag in entries. An asterisk marks refusals. The seed is 12010 + 100 × round + cell.
Round 1 had 70 s of warm-up at 60,000/s and steps of 30 s. Round 2 had 80 s at about 80% of its first rate, and steps of 40 s.

| Round, cell | Step 1 | Step 2 | Step 3 | Step 4 | Step 5 | Step 6 |
|---|---|---|---|---|---|---|
| 1, 0 | 63: 82, 280 | 72: 80, 187 | 81: 95, 357 | 90: 1,040, 572 | 102: 21,234, 1,070\* | 114: 27,394, 1,269\* |
| 1, 1 | 63: 83, 125 | 72: 77, 39 | 81: 106, 415 | 90: 5,374, 750\* | 102: 10,289, 959\* | 114: 22,413, 1,174\* |
| 1, 2 | 63: 117, 220 | 72: 211, 342 | 81: 565, 521 | 90: 13,369, 876\* | 102: 26,477, 1,304\* | 114: 41,943, 1,524\* |
| 1, 3 | 63: 113, 1,545 | 72: 489, 1,868 | 81: 831, 1,950 | 90: 627, 2,121 | 102: 9,765, 2,291\* | 114: 17,302, 2,794\* |
| 1, 4 | 63: 92, 174 | 72: 97, 425 | 81: 92, 450 | 90: 2,933, 702\* | 102: 9,372, 825\* | 114: 1,065, 884\* |
| 2, 0 | 54: 78, 15 | 63: 78, 38 | 72: 84, 147 | 81: 94, 468 | 90: 3,916, 860\* | |
| 2, 1 | 54: 74, 11 | 63: 83, 21 | 72: 79, 87 | 81: 100, 382 | 90: 6,849, 790\* | |
| 2, 2 | 36: 83, 38 | 45: 147, 18 | 54: 157, 240 | 63: 144, 362 | 72: 408, 648 | |
| 2, 3 | 45: 86, 34 | 54: 141, 714 | 63: 129, 995 | 72: 79, 1,374 | 81: 86, 1,913 | |
| 2, 4 | 54: 73, 69 | 63: 80, 94 | 72: 90, 395 | 81: 705, 521 | 90: 840, 459 | |

Round 1 started too high: every cell lagged by over 100 entries after its first step. By mistake, another deployment also listed cell 4's hosts as its peers in that round.

The median fell from 23,500 to 21,000 per core, on other machines. To separate the machines from the code, `ec21dcb` then ran for 60 s at each cell's first failed rate,
with round 2's seeds. It was much worse on four cells, and passed on cell 2. Its 60 s of warm-up were at the full rate, which is harder, so this shows no gain either.

| Cell 0 | Cell 1 | Cell 2 | Cell 3 | Cell 4 |
|---|---|---|---|---|
| 72: 1,565, 786\* | 81: 8,454, 1,116\* | 45: 77, 48 | 54: 1,245, 938\* | 72: 2,851, 1,040\* |

### A regression in p99

Five runs in this order on the same 12 machines, with four six-core load hosts.

| Commit | Seed | p50 and p99 at 40,000/s, ms | p50, p99 and maximum in the herd, ms | Transfers from slow leaders |
|---|---|---|---|---|
| `b7155aa` | 12102 | 24, 56 | 54, 131, 236 | 1 |
| `ec21dcb` | 12102 | 21, 44 | 54, 116, 247 | |
| `b7155aa`, with a forced full collection in the warm-up and native memory tracking on one cell | 12202 | 23, 53 | 53, 175, 291 | 1 |
| `9559577` | 12302 | 23, 50 | 59, 177, 242 | 2 |
| `ec21dcb` | 12302 | 21, 39 | 52, 104, 156 | |

Every new run has a worse p99 than both old ones. The commits between them were not bisected. Candidates are quotes on every tick, client pacing,
the shorter interval between a saturated node's entries, the leaders' progress requests and the markets' new rules. All four transfers came while the book
filled, and none in a herd. The p99 of a second [on cells with two-core load hosts](order-path.md#one-batch-for-each-entry) did not recur.

### Rebalancing 99 machines

At `9559577` and 900,000/s, the cells' busiest machines were 50 to 98% busy before the first rebalance, and 58 to 91% after it. The worst second during the moves
had a p99 of 1.7 s. The second rebalance ended 7 s before the first step. Capacity rose from 1.4 to 1.53 million/s, but the earlier search tried nothing between 1.4 and 1.6,
and these machines had no run without rebalancing. Its gain is therefore not established. Over half of the rise from 60 to 74% comes from the slower median cell.

p99 alternated by the second: about 75 ms in odd seconds and 110 ms in even ones at 1.53 million/s, and 80 and 120 ms at 1.665 million/s. Some work with a period of 2 s
sets the tail, and it was not identified. Slow leaders made 16 transfers: seven around the book's filling, seven during or just after the moves, and two at 1.8 million/s.

## After the second round of optimization

Commit `ec21dcb`. [The order path](order-path.md) has the changes.
The deployments ran side by side on separate virtual machines, with their data on the plain virtual disk, except in the power-loss runs.

| Measure | Seeds | Result |
|---|---|---|
| Thirty minutes on 12 machines | 9101 | p99 41 ms, p99.9 293 ms, maximum 19.9 s, oldest quote 9.2 s |
| Herd on 12 | 9102, 9202, 9302 | p99 100, 95 and 100 ms, and 38 to 39 ms before it |
| One of 12 lost | The same | Back in 1.2, 1.1 and 1.3 s; then p99 41, 37 and 41 ms |
| Memory per device | 9502 | 538 bytes of heap and 17 of direct buffers |
| Median of eight cells | Below | 23,500/s per core |
| 99 machines at 1.4, 1.6 and 1.9 million/s, 90 s each | 9130, 9230, 9330 | p99 75, 101 and 127 ms; lag 45, 1,875 and 3,860 entries |

### Eight cells, five rounds

The seed is 9010 + 100 × round + cell. Each entry is the offered rate in thousands, the p99 in ms, and the followers' lag in entries.
An asterisk marks 121,212 devices instead of a million. Exactly the runs with a p99 over 1 s refused commands.

| Cell | Round 1 | Round 2 | Round 3 | Round 4 | Round 5 |
|---|---|---|---|---|---|
| 0 | 75: 89, 48 | 84: 2,245, 682 | 90\*: 18,088, 784 | 72\*: 88, 9 | 78\*: 91, 23 |
| 1 | 75: 99, 217 | 66: 95, 17 | 81\*: 110, 265 | 72\*: 104, 96 | 66\*: 82, 15 |
| 2 | 75: 21,889, 1,629 | 39: 75, 9 | 54: 89, 160 | 45: 78, 16 | 54\*: 89, 114 |
| 3 | 75: 87, 15 | 93: 109, 407 | 84: 108, 90 | 81\*: 6,128, 835 | 72\*: 102, 51 |
| 4 | 75: 99, 300 | 66: 83, 94 | 81\*: 4,686, 712 | 69\*: 89, 19 | 69: 1,516, 629 |
| 5 | 75: 94, 30 | 84: 83, 19 | 93: 2,441, 656 | 84\*: 94, 67 | 87: 109, 84 |
| 6 | 75: 93, 19 | 84: 8,978, 990 | 90\*: 132, 233 | 78\*: 92, 215 | 72\*: 91, 12 |
| 7 | 75: 1,188, 835 | 57: 78, 24 | 66: 87, 152 | 63: 78, 59 | 66\*: 86, 27 |

A cell with an eighth of the devices was expected to be faster, and was not. Without the limit on lag, six more runs would have passed.

### The slowest of 99

At 1.9 million commands/s, which is 82% of the median cell's rate per core, the cluster decided everything, but two of the 33 load hosts saw refusals
and one replica ended 3,860 entries behind. Cell 2 above shows the same from the other side: alone, it reaches only 64% of the median cell. Placement that
weighs each cell by its measured speed was not tried. A replica whose apply queue is full logs `fsm is busy` again and again: 6,862 lines on one node.

The first fault run on 99 has no audit. Its audit host, with 16 GiB and `-XX:MaxRAMPercentage=80`, was lost with the backup, and whether it ran out of memory is not known.
The second run was shorter, and its audit had `-Xmx16g` on a host with 32 GiB.

### A slow leader keeps its shard

Two minutes into the 30-minute run, all three replicas on one machine took 0.5 to 8 s for single entries, for 20 s. The cause is not known: no collection ran,
the kernel logged nothing, and the machine's steal time over the run, 35 s, was within the others' 18 to 44 s. Its peers' appends timed out now and then,
but no election followed, and its own shard's commands waited up to 19.9 s. That one event set the run's p99.9 and its oldest quote. A killed node costs
1.3 s, so a slow one is 15 times worse. Such a leader now [transfers its leadership](slow-leader.md).

The gate no longer delays any command by 200 ms. At the slot boundary, single entries took up to 1.2 s on replicas that share a core, and commands up to 537 ms.

### Headroom at the peak

Three probes in a row at 40,000/s: 100, 100 and 97 orders gained, with a p50 of 610, 627 and 696 ms and a maximum of 2.5, 7.2 and 9.5 s. The cause of the tail is still
not known. The benchmark beside them counted 900 violations; those of its examples that were read name the probe's devices, which it does not know.

### Power loss with direct snapshots and deferred appends

Three machines whose disks drop unsynced writes at a power loss. Those disks keep direct writes, so the runs cannot show a missing fsync of a snapshot's direct part.
Nodes were started again 4 to 6 s after each loss.

| | `fault-check --seed 9140 --rate 1000`, 600 s | `bench --devices 300000 --seed 9141 --rate 20000`, 600 s |
|---|---|---|
| `snapshotLogBytes` | 256 KiB | The default |
| Longest wait, one node | 1.4 s | 1.3 s |
| Two nodes | 22 s | 25 s |
| All three | 22, 22, 23 and 19 s | 37 and 46 s |
| The client's checks | 7.6 million assertions, no violation | No violation, no undecided command |
| Audit of the three disks | Clean, 512,863 decisions; the replay matched the client's record | Clean, 12,902,151 decisions, as many as the client received |

The first run ended with one more power loss, and the audit of those disks **failed** on the stored history of eight of the nine replicas. History after the last
snapshot has no fsync: the open segment ended in zeros up to a 4 KiB boundary, and later segments were empty. Every byte that a snapshot covers was right.
A start and a stop of the nodes regenerated the rest, and that audit is the one in the table. Accepting gaps after the snapshot (`e8e104c`) was not enough, because
the zeros then counted as differences. `f7ebe69` is meant to accept those too; the disks were lost before it could be tried on them.

## After the rewrite of the hot paths

All deployments ran at once, on separate virtual machines, with
their data on the plain virtual disk. Percentiles of a part of a run come from adding its per-second histograms.

### Published figures

Commit `d3b20ca` unless stated, with 60 s of warm-up.

| Measure | Seeds | Result |
|---|---|---|
| Three pinned local cores, 1 million devices, at `dc927e7` | 305 | p99 60 to 65 ms at 105,000/s, and 64 to 117 ms at 120,000/s |
| Thirty minutes on 12 machines | 7101 | p99 97 ms, p99.9 586 ms, maximum 2.8 s, oldest quote 2.3 s, 53.6% firm; 690 bytes of live heap per device at the end |
| Herd on 12; the third run at `78bc48a` | 7102, 7202, 7302 | p99 6.7, 4.7 and 6.4 s; under 100 ms 20, 20 and 10 s later |
| One of 12 lost | The same | Back in 1.6, 1.4 and 1.5 s; then p99 72, 61 and 44 ms |
| Supply change | | p99 754 ms for 1,185 feeders, and 807 ms for 1,355 |
| 99 machines at 400,000, 640,000 and 790,000/s | 7130, 7230, 7330 | p99 61, 84 and 305 ms |
| Peak, herd and ten of 99 killed | 7430, 7530 | p99 42 and 64 ms, 48 and 39 ms in the herd; back in 1.4 and 1.3 s; clean audits |
| The markets alone | 7 | 3.9 to 4.0 µs per command, 168 to 274 ms to reprice every market, 437 bytes per device |
| Other paths on 12 | | Enrolment 17 to 20 s, first orders 44 to 60 s, 20.9 million events in 11 s, HTTPS p50 15 ms and p99 33 ms; a restarted node was ready in 16 s and led after about 100 s |

### Every run on three machines

Commit `d3b20ca`. The seed is 7010 + 100 × round + cell. Each entry is the offered rate and the p99 in ms.

| Cell | Devices | First book fill, s | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|---|
| 0 | 1,000,000 | 46 | 15,000: 62 | 30,000: 129 | 24,000: 75 |
| 1 | 1,000,000 | 64 | 15,000: 243 | 24,000: 165 | 9,000: 50 |
| 2 | 1,000,000 | 63 | 24,000: 309 | 18,000: 240 | 9,000: 69 |
| 3 | 1,000,000 | 49 | 24,000: 66 | 36,000: 102 | 33,000: 117 |
| 4 | 1,000,000 | 39 | 33,000: 98 | 39,000: 428 | 30,000: 84 |
| 5 | 1,000,000 | 42 | 33,000: 105 | 27,000: 79 | 30,000: 103 |
| 6 | 1,000,000 | 45 | 45,000: 3,129 | 33,000: 98 | 39,000: 909 |
| 7 | 1,000,000 | 101 | 45,000: 30,671 | 18,000: 1,163 | 6,000: 141 |
| 8 | 121,212 | 11 | 15,000: 56 | 27,000: 63 | 36,000: 623 |
| 9 | 121,212 | 16 | 24,000: 84 | 30,000: 395 | 27,000: 63 |
| 10 | 121,212 | 14 | 33,000: 360 | 18,000: 48 | 27,000: 83 |
| 11 | 121,212 | 15 | 45,000: 1,360 | 24,000: 84 | 30,000: 69 |

Only cell 7 at 45,000/s refused commands (5,120), and it decided 30,570/s. The three cells that filled their books slowest also had the lowest
capacity. Three rates per cell are a coarse search, and p99 does not always rise with the rate.

On 99 machines at 790,000/s, 10 of the 17 load hosts still saw a p99 under 100 ms, and the worst saw 2.1 s. Placement ignores a machine's speed, so
the slowest of 33 cells probably set the capacity. No rate between 640,000 and 790,000/s was tried; 80% of a single cell would be 713,000 to 792,000/s.

### Thirty minutes

A full collection was expected after 20 minutes, and none ran. The tail grew anyway: p99 was 45 to 49 ms for 15 minutes, and 116 ms in
minutes 20 to 25, before the gate. Places outnumber cancels, so the book nearly doubled meanwhile; no profile was taken to confirm that as the cause.
At the gate, one entry took 0.6 to 2.4 s on each replica that logged it, with three replicas sharing a core. A short run sees neither effect.

The run was meant to cross the slot boundary, but the book filled sooner than expected, and it ended about 1 s too early. A run of 80 s across the
boundary, on the same machines, had a p99 of 177 ms and a maximum of 1.7 s, with 49.9% firm.

### Headroom

`bench probe headroom` with 4 million devices and no other load. With at most 100 samples, p99 is the worst or the second worst.

| Commit | Servers up | Orders that gained, of 100 | p50, ms | p99, ms |
|---|---|---|---|---|
| `d3b20ca` | 12 | 99, 100, 100 | 831, 498, 438 | 9,568, 6,193, 6,062 |
| `78bc48a` | 11 | 70, 94, 97 | 967, 606, 500 | 12,517, 8,585, 10,093 |

The first run overlapped a change of leader. The 6 s tail looked like the interval between routine queue scans, which `d9a25a1` removed. The second row
includes that commit and is no better, on another seed and with a machine missing. The cause is not known.

### A pause that did not finish

In the first run with ten of 99 nodes killed, `cluster pause` followed their restart at once, and was still waiting after two minutes. Each
restarted node had got its leadership back during the pause. A new leader appends an entry that the applied index did not count, so no replica of
those ten shards took another snapshot. `cluster resume` and a second pause finished in 7 s, and the audit was clean. The second run waited for the
preferred leaders before pausing, which avoids the defect. `f977b23` is the fix.

### A thousand machines

969 servers, 30 load hosts and one audit host, once. Trading was faster than on 99 servers: p50 13 ms, p99 36 ms and p99.9 46 ms over the whole run,
herd and kills included. Every failure was in a step in which one node or host talks to all nodes.

| Step | Result |
|---|---|
| `bench` loads the scenario | A call timed out after 30 s. Two nodes of the control cell were saturated, and its shards held elections |
| Again, through the last node | That machine's network lost its links to about 800 peers, so it reported them unreachable. Stopped after two minutes |
| Again, through a node of the control cell | `SetParameters` timed out after 30 s |
| A throwaway program checked that the scenario's parameters equal the cluster's, called `BeginLoad`, and then `ScenarioLoader.loadInto` with a 3-minute timeout and slower polling | Loaded in 33 s. The books filled in 9 s |
| `cluster pause`, once the preferred leaders were back | 5 s |
| `cluster backup` | Timed out connecting. The first node's machine had lost its links to many peers, the backup's host among them, but not to its own cell |
| Again, with that node stopped | 34 s |
| `audit` on 8 cores | Clean, in 478 s. It had as many decisions as the run on 99 servers in 9.5 times the entries, and kept 3.6 cores busy |

`SetParameters` makes one node send `Configure` to every shard, even if no value changes. The likely cost is a new TLS connection to each node from
one core; no profile was taken. The rehearsal on 99 machines did not show it. Status requests also fan out from one node, and the loader repeats them every 100 ms.

### An empty disk

Of the node's three shards, one installed a snapshot and led after 48 s. The other two applied their logs from the first entry, with the core saturated.
The node was not ready after 126 s, and was after 204 s. It logged about 7,900 lines, nearly all for appends that it rejected while its log was busy.

### Power loss, partitions and clock skew

`fault-check --cluster cluster.json --seed 7140 --rate 500 --duration-seconds 600` at `d3b20ca`, on three virtual machines with the UTC clock and
no spare. Their data was on a disk that drops unsynced writes at a power loss. Nodes were started again 5 to 8 s after each loss.

| Fault | Longest wait |
|---|---|
| Power loss on one node, twice | 1.3 s, 1.2 s |
| On two nodes, twice | 25 s, 27 s |
| On all nodes, three times, the last during a partition | 30 s, 54 s, 44 s |
| One node cut off for 20 s, both ways and then one way | 0.1 s, 1.3 s |
| One clock 1 hour ahead and another 10 minutes behind, 45 s each, overlapping | Under 0.7 s |

The client's 3.9 million assertions had no violation. The replay of the three disks matched its record, and their audit of 241,111 decisions was clean.
When a majority restarts, about 15 to 20 s pass before a node serves, and the shards elect leaders up to 30 s after that.

## Before the rewrite of the hot paths

These were the published figures until the runs above. The hardware is the same.

### Throughput on three cores

Local and otherwise idle, at commit `977840f`, three runs. The runs are short, and cross no review, gate or slot boundary.

```sh
./gridmarket bench --nodes 3 --cores-per-node 1 --tls --devices 300000 --rate 60000 \
  --warm-up-seconds 12 --duration-seconds 10 --seed 202 --output result.json
```

| Commands/s | Per core | p50, ms | p99, ms | Server CPU | Firm |
|---|---|---|---|---|---|
| 59,838 to 59,914 | 20,000 | 25 to 26 | 53, 53, 55 | 66 to 71% | 50.3% |

### Targets

| Measure | Target | Measured | Firm | Run |
|---|---|---|---|---|
| Commands/s per core at p99 ≤ 100 ms; 3 nodes, 1 million devices | 50,000 | No rate qualified. At 333, 667, 1,000 and 1,333 per core, p99 was 1,139, 807, 261 and 1,409 ms, and p50 25 to 37 ms | 48.0 to 48.5% | A |
| 4 million devices at 40,000/s on 12 machines for 30 minutes | p99 ≤ 50 ms, p99.9 ≤ 200 ms, quotes ≤ 1 s old | Not sustained for one minute: 23,833/s, p99 43 s. Three of the four load hosts saw 2.2 to 3.2 s | 20.9% | B |
| The same cluster at 400,000/s for 10 s | All decided, p99 ≤ 1 s, normal 2 s later | All decided, at 57,000/s; p99 85 s; 82,312 refusals; normal about 90 s later | 21.1% | C |
| The same cluster, one machine lost | Back in 2 s, then p99 ≤ 100 ms | At 4,000/s, not at the peak: back in 1.4 s, then p99 61 ms in the median second and 377 ms in the worst | 22.5% | D |
| A supply change reaches 2,000 feeders' quotes | p99 ≤ 1 s | p99 659 ms for 1,028 feeders at 4,000/s, and 721 ms for 1,290 when idle | | `bench probe supply` |
| A queued order gets a sibling's headroom | p99 ≤ 2 s | p99 831 ms on the idle cluster; 1,507 ms with 4,000 devices on 3 VMs at 5,000/s | | `bench probe headroom` |
| Memory per device replica | ≤ 500 bytes, flat over a week | 410 to 470 bytes of live heap, and 920 to 990 resident. The week is not measured | | `jcmd PID GC.run` |
| Capacity per core at 99 machines against 3 | ≥ 80% | Not measured as a capacity. At about 400/s per core, the median second's p99 was 66 ms on 99 VMs; p99 was 60, 119, 175 and 354 ms on 3 | 21.1% | E, F |

Each run is `tools/cluster_benchmark.sh` on VMs, [as described here](former-figures.md#several-machines), with these options:

| Run | Servers, load hosts | `--devices` | `--seed` | `--rate` | `--warm-up-seconds`, `--duration-seconds` | Other |
|---|---|---|---|---|---|---|
| A | 3, 1 | 1000000 | 164 to 167 | 1000 to 4000 | 30, 60 | |
| B | 12, 4 | 4000000 | 142 | 40000 | 10, 40 | |
| C | 12, 4 | 4000000 | 146 | 4000 | 20, 240 | `--herd-seconds 10 --herd-factor 100 --herd-start-seconds 10` |
| D | 12, 4 | 4000000 | 145 | 4000 | 20, 1440 | The clock starts at 18:15 |
| E | 99, 11 | 4000000 | 144 | 40000 | 120, 240 | `--herd-seconds 10 --herd-start-seconds 60` |
| F | 3, 1 | 100000 | 154 to 157 | 1200 | 70, 50 | |

No figure in this section includes the [limit on queue scans](queue-scans.md). Run A used commit `ece76d0`.
All other cluster figures are from builds before the present rank rules and
[incremental clearing](parent-clearing.md), which booked less in advance. On such a build, run A had a p99 of 741, 1,044,
377 and 590 ms with 21% firm.

### A tenth of the load on 12 machines

Run D: 24 minutes at 4,000/s, across snapshots, a slot boundary and the loss of a machine. One load host started 69 s late, so
p99 over the whole run was 18 s. Over the last 22 minutes, p50 was 23 ms, p99 403 ms and p99.9 3.3 s, with 406 overload refusals.
The oldest quote was 6.9 s old.

| Stall | Worst second's p99 |
|---|---|
| One long price round, every five market minutes | 1.5 to 2.6 s |
| The gate, two minutes before the slot | 8.5 s |
| The slot boundary | 3.3 s |

### The full load on 99 machines

Run E. It had no overload refusal. Over the whole run p99 was 315 ms, p99.9 3.3 s, and the oldest quote 2.1 s old.

| Phase | p99 by second |
|---|---|
| 40,000/s | 66 ms in the median second |
| 400,000/s for 10 s | 252 to 1,581 ms; normal 3 s after it ended |
| 10 nodes killed at once, in different cells | 1,638 ms at worst, and no command over 2.7 s; then 82 ms in the median second |

### Other paths

4 million devices on 12 nodes.

| Path | Hardware | Time |
|---|---|---|
| Enrolling the devices and opening all markets | VM | 25 to 32 s |
| Placing every device's first order | VM | 103 to 270 s, by load host |
| One subscriber catching up on 4.9 million events | VM | 5.5 s |
| Restarting a killed node, until `/readyz` | VM, idle | 10 s, 13 s |
| The same with an empty disk | VM, idle | 20 s, 152 s |
| One HTTPS command at a time, 500 times, through a node that had served none | VM, idle | p50 19 ms, p99 40 ms |

The time until a restarted node has applied its whole log and leads again was not measured, except that it was under five minutes.

## Pinned cores at `f7ebe69`

The three rates ran at once on separate cores. Each cell is p99 in ms, with `followerLagEntries` in brackets.

| Wait for the host, core-seconds | 45,000/s per core | 50,000/s | 55,000/s |
|---|---|---|---|
| 0.4 | **72 (25)** | **90 (51)** | 116 (183) |
| 2.7 | **80 (13)** | **94 (45)** | 93 (289) |
| 38 | **86 (74)** | 118 (466) | 5,308 (826) |
| 127 | 133 (424) | 4,751 (670) | 9,568 (860) |
| 317 | 5,177 (685) | 11,600 (768) | 23,462 (805) |
| 424 | 9,437 (758) | 16,515 (923) | Unfinished after 200 s |

## Beside etcd at the tag `baseline`

Local and otherwise idle, three runs of 15 s. etcd 3.4.16 has no TLS here, and takes 100 puts per transaction.

| System | Offered per second | Completed per second | p99, ms |
|---|---|---|---|
| `tools/etcd_benchmark.py --rate R` | 15,000 | 14,844 to 15,598 | 60, 102, 131 |
| | 24,000 | 23,099 to 24,223 | 191, 303, 601 |
| | 36,000 | 27,223 to 29,875 | 3,098, 3,866, 4,738 |
| `bench --tls --devices 100000 --rate R`, at the tag `baseline` | 10,000 | 9,946 to 10,012 | 70, 82, 118 |
| | 30,000 | 26,841 to 29,837 | 123, 207, 6,095 |
| | 60,000 | 37,535 to 52,317 | 8,651, 17,433, 17,695 |

## A first search for the slower peak

Three pinned nodes with a million devices at 10,000 commands/s, which is one cell's share of the peak. Four builds ran side by side for 45 s, twice, on a busy machine.
p99 varied from 41 to 129 ms with no pattern, so only the CPU time says anything.

| Build | Server CPU time, relative to `7e16186` |
|---|---|
| `1b6416f` | 0.90, 0.92, 0.94, 0.94 |
| Quotes on every second tick | 0.99, 0.99 |
| Ticks that do not wait for the next entry | 0.99, 1.00 |
| No checks for a slow leader | 1.01, 1.03 |
| The markets of `1b6416f` | 0.97, 0.88 |

The extra CPU time is therefore probably in the markets, whose ticks take 7 to 27% longer at this rate. Not tried: a lower saved scan budget, and
sending decisions before the tick's quotes are built, which now share one response.
