# The third replica executes only on spare CPU

[Backlogs](backlogs.md) has since replaced what this entry says of lagging followers, and their expected failures.

## Problem

Every command executed on three replicas. The [data-plane study](data-plane-study.md) fitted
`cell CPU = 0.87 cores + rate × (5.75 µs × executing replicas + 1.2 µs)`, so two executing replicas raise the ceiling by at most 1.45.
Its log-only prototype had no failover and no snapshots.

Followers already ran at a low priority, which hid the ceiling in short runs. At 140,000 commands/s the leaders answer in about 100 ms for
35 s. By then, we infer, a follower is 500 entries behind and the leaders lose their priority: p99 rises to seconds.

## Options

All three are settings of `gridmarket.standby.maxCpuPercent` at commit e8e85b9, so they differ in nothing else.

| Design | Setting | The third replica executes |
|---|---|---|
| Three executing replicas | 100 | Always |
| **Standby**, the default | 60 | While the node's other work takes under 60% of its cores, or the group needs it |
| Witness | 0 | Only after a failure, on differing hashes, or in a pause |

A lower thread priority was not tried. The third replica would share spare CPU with the second, which must stay ready to lead, and nothing would bound its lag.

The Raft library believes that it has applied a deferred entry. `DeferredApply` later reads it from the log files. Four things follow:

- The disk can still hold an earlier leader's entry at a committed index, so the worker first finds the last deferred term and index there.
- A copied snapshot is stored inside one of the library's own saves, with the metadata replaced. That excludes an install by the leader, and compacts the log.
- The snapshot is not loaded until the replica executes again. Under sustained load that saves the decoding, and a shard's state of garbage, every 30 s.
- A read barrier and the start of a leadership wait for the real applied index.

The leader sends entries at once only to the follower that acknowledged first. A standby in that role would have the longest log when the
leader dies, and only it could win. It is therefore never the only recipient, and it campaigns late.

## Measurements

Three pinned one-core nodes, 1 million devices, 2 clients, TLS, seeds 7311 to 7313, settings 100 and 60 alternately. Four such clusters ran at
once on an otherwise idle 32-core AMD EPYC virtual machine, sharing its cache and disk. The commit precedes the gateway stream.

```sh
./gridmarket bench --nodes 3 --cores-per-node 1 --clients 2 --tls --devices 1000000 --seed 7311 --rate 140000 \
  --warm-up-rate 70000 --warm-up-seconds 12 --duration-seconds 100 --node-java-option=-Dgridmarket.standby.maxCpuPercent=60
```

### Sustained load for 100 s

| Offered | Design | Decided per second | p99, ms | Overload refusals | Largest final lag, entries | Snapshots copied |
|---|---|---|---|---|---|---|
| 140,000/s | Three | 135,667; 130,034; 132,298 | 6,357; 9,896; 7,504 | 14,406; 21,401; 21,463 | 839; 999; 980 | 0 |
| | Standby | 139,873; 139,886; 139,879 | 98; 106; 115 | 0 | 947; 1,147; 999 | 11; 12; 12 |
| 190,000/s | Three | No result within the 200 s timeout | | | | 0 |
| | Standby | 172,050; 179,610; 175,901 | 11,207; 7,406; 12,845 | 13,516; 21,061; 22,080 | 1,901; 1,493; 1,655 | 10; 10; 8 |

Saturated throughput rises by about 1.33, from 132,000 to 176,000, although at different offered rates. Both figures include a period of growing
lag, so neither is sustainable. At 190,000/s the standby design held p99 under 200 ms for 55 to 65 s. At 140,000/s it held across about four
copies for each shard, with the nodes 93 to 98% busy, but **two of three runs missed 100 ms**. Energy served was equal to 0.01 point.

The witness was not run at these rates. A standby differs from it there only by executing in quiet moments: it loaded no snapshot at
140,000/s, and two in the three runs at 190,000/s.

**One standby run, seed 7312 at 140,000/s, counted one violation, and its text was not kept.** No standby loaded a snapshot in that run and no
leadership was transferred, so no answer should have come from one. A repeat on an overloaded machine did not finish. The cause is unknown. The other 14 completed runs had none.

### A node killed 2 s into a herd

The rate rose from 10,000/s to 100,000/s for 10 s (`--herd-kind rate`), and the node stayed down. Every command was decided.

| Design | Longest wait, ms | p99 of the 45 s, ms | Overload refusals |
|---|---|---|---|
| Three | 1,769; 1,974\*; 827 | 1,671; 1,835\*; 553 | 878; 1,311\*; 0 |
| Standby | 1,114; 549; 545 | 946; 344; 270 | 0 |
| Witness | No result | | |

\* The load generator was saturated.

We expected failover to be the standby's cost, and it was better. The likely reason is that the executing follower gets all the spare CPU, and so has less to
apply when it is elected. The six witness runs exceeded the timeout: `bench` first waits up to 120 s for every replica to catch up, which a witness never does.
Their logs show two or three snapshot loads in each run, where the standby needed none.

### A second failure, and divergence

These were reasoned and tested for correctness, but not timed.

| Case | Three | Standby | Witness |
|---|---|---|---|
| The executing follower fails | The third is ready | It applies its log, after loading a snapshot if the load has lasted over 30 s | It nearly always loads a snapshot |
| That node returns and the leader fails | An ordinary election | The shard waits for whichever replica catches up first | The same, at any load |
| Two disks are lost | Forced recovery | The same (`StandbyTest`) | The same |
| A follower diverges | Outvoted at the next hashes | Outvoted once the standby has caught up | The same |
| The leader diverges | Outvoted | Outvoted, unless the standby has recently loaded a snapshot | Only logged |

The last row is the real cost. A hash covers all output but only one market's state each second, so a snapshot can carry a fault that no hash has
seen. The copy and its source would then outvote the only correct replica. We chose to keep the leader's state and log the error. The rule also applies after a standby's restart, because it cannot tell
who wrote its snapshot. Hashing every market between two copies would close the gap, and was not tried.

## Decision

The standby keeps three independent executions at ordinary load and through a short herd, and has the witness's capacity when that is needed.
The witness saves CPU only where it is spare.

## When to copy a snapshot

The standby copied a snapshot of 170 MB after 1,000 entries. That was meant to be 30 s, but shorter rounds made it 18 s at 10,000 commands/s, and the copies became most of the traffic between nodes. Each also made the follower write a snapshot.

The limit exists to bound the standby's replay, and 1,000 entries took about 3 s at that rate and about 20 s at saturation. A higher count alone would have allowed minutes. The peers' probe reports therefore carry the CPU time
of the entries that the standby lacks, and it copies beyond 15 s. A limit of 6,000 entries bounds the log of a cheap shard.

At 90,000 commands/s (`bench --tls --devices 1000000 --clients 100 --seed 9111`, 120 s on a busy machine) each standby then copied every 27 to 39 s. **The copies still show:** the three periods with a p99 above 500 ms each began
within 5 s of one. Snapshots took 7.3% of a core in the worst of them, against 2.0% between them, and followers fell far enough behind to get the leader's priority.

Limiting a deferring standby's download to 25 MB/s was tried in one run with that seed. Its p99 was 3,326 ms against 639, but it had waits of 4 s before any copy, so the host decided the result. It was not kept then. [A later attempt](background-work.md) kept it, with the other causes removed.

## Load outside the process

The policy first compared only the process's CPU with 60%. On [separate machines](where-time-goes.md) the cores were 90 to 98% busy at the peak, and 36 to 48 points of that were the kernel, a tunnel and
steal time. We infer that standbys kept executing there. The policy now takes the greater of the process's and the cores' utilization, less the standbys' own.
The cores' figure is ignored while a whole core is spare, because a replica executes on one thread, and under a container's quota, where the host's counters say nothing.

Three pinned one-core nodes on a busy 32-core host, old and new alternately. A process on each node's core asked for 2 ms of every 5. It got about 25% in the first pair, and 30 to 37% at nice -10 in the second.

```sh
./gridmarket bench --nodes 3 --generator-cores 4 --tls --devices 300000 --clients 100 --rate 10000 --seed 9411 --warm-up-seconds 30 --duration-seconds 30
```

| Seed | Policy reads | p50, ms | p99, ms | p99 of the median second, ms | Longest wait, ms | Node CPU per command, µs | Standby's final lag, entries |
|---|---|---|---|---|---|---|---|
| 9411 | The process | 26.2 | 61.7 | 49.9 | 148 | 210 | 217 |
| | The cores | 27.4 | 57.3 | 52.4 | 115 | 177 | 3,104 |
| 9412 | The process | 27.0 | 59.1 | 56.1 | 111 | 186 | 0 |
| | The cores | 28.9 | 62.0 | 60.5 | 108 | 175 | 3,147 |

The old standbys did execute on cores that were 95 to 98% busy. Deferring saved 16% and 6% of the nodes' CPU, with no violation and equal energy served.
**We expected lower latency, and got none:** p99 moved both ways, and p50 and the median second's p99 rose by 1 to 5 ms in both pairs. The cause was not isolated. Standbys run at a low priority, so they probably took little from the leader.
The runs were too short to show the cost of periodic snapshot copies. Throughput at saturation and separate machines were not measured.

## Needless execution

`StandbyTest` and `StandbyShardTest` each failed in CI with a standby that had executed. Neither failure repeated in 141 and 66 runs, cold and warm, with up to four JVMs to a core,
so which cause each had is an inference. Traces and reading gave two. Each now has a deterministic test in `StandbyTest`, which fails with the same assertion without its fix.

| Cause | Evidence | Fix |
|---|---|---|
| A probe during a transfer found no leader, and that counted as a failed peer for 500 ms. Both tests begin with a transfer. Under load, the standby would also load its snapshot | In 36 traced runs of the shard test, standbys executed 44 entries with no roles | Two peers that answer and execute suffice, whichever leads |
| The source took all apply time above the earlier mean, until the snapshot's end, for copy-on-write. Load that rose during a snapshot thus made the next transfer seem slower than a replay | Reading | Only entries that did copy a market count |

We had guessed that `isFollowerExecuting` was briefly false. No trace showed that.

## Fault checks

`fault-check --standby` forces the witness setting.

| Seed | Result |
|---|---|
| 2017 (3 faults), 2019 (36, with moves, TLS and retention) | Passed |
| 2018 (36) | No safety violation. `FAILOVER` failed in the gateway client |
| 2016, and 7301 twice | `RECOVERY` failed: retried batches were answered too slowly. Seed 7301 failed in the same way with three executing replicas |
| 7301, after the fix for that | No safety violation in 31 faults, on an overloaded machine. `FAILOVER` failed with 5.4 s under slow writes. `RECOVERY` failed, and ended the run before the audit: one command with a sequence gap got no answer in 300 s. The cause was not isolated |
