# Moving a shard only for a local cause

This replaces the rules of [slow-leader.md](slow-leader.md). [The Javadoc](../gridmarket-replication/src/main/java/org/gridmarket/replication/raft/package-info.java) has the present ones.

## Problem

On 48 one-core machines with 1 to 46% steal time, leaders changed 12 to 19 times a minute with no fault. Six rules compared apply times and indexes over windows of 0.4 to 8 s, and a seventh
judged whether the transfer would help. Elapsed apply time counts preemption as work, so a burst of steal time matched several rules. The balancer returned the shard after 10 s, to the same machine.
Each change costs clients 0.3 to 1.6 s.

## Design

The rules had inferred a cause from its symptoms. Both causes can be measured: the duration of the log's appends, and the share of a core that `/proc/stat` shows as this process's or idle.
The rejected options were ruled out by argument.

| Question | Choice | Rejected |
|---|---|---|
| When is a leader slow? | It has not applied the entries of the previous check, 100 ms ago | Its stored index. It commits without its own disk, so a slow fsync alone delays no client |
| When is a follower better? | Its disk is fast and the leader's is not, or it has over twice the leader's share of a core | More idle time. At saturation no node has any, and a node's own load hides its neighbours' |
| A slower processor? | Not detected. The successor leads two shards, so it would have to be over twice as fast | The cost of equal entries, which never had a measured gain |
| Any other cause? | A lag of 400 ms behind the follower, counted from the first report after the leader fell behind. A pause of the leader stops the commits too, and so does not count | 2 s, which the table below measured. It broke the manual's promise of 400 ms |
| When does a shard return? | After 1, 4 or 16 minutes, and 30 s with a fast disk and half of a core | Comparing idle time. A cell at saturation would never regain its third leader |
| Who checks the backoff? | The balancer | The transfer itself. A node that stops could then not hand its shard to its successor |
| When is a process starved? | Late by 700 ms in all, the election timeout | 250 ms, which bursts of steal time reached in 53 terms of those runs |

Staying away costs little. The first two replicas execute a shard whichever leads, so only the responses move.
`cluster wait-ready` accepts a shard whose preferred leader is in its backoff. It used to wait for up to four minutes there.

## Measurements

`tools/measure_leader_changes.py` runs a real-time process on each node's core. It takes slices of 12 ms on average, at a share that changes every 2 s, and sometimes a pause of up to 0.6 s.
A second process takes 20%, as the machines' tunnel did. The model is harsher than those machines: the worst node sometimes keeps under a tenth of its core.

```sh
tools/measure_leader_changes.py 46,4,10,25,15,2 work --duration-seconds 170 --devices 500000 --rate 5000 --tls --seed 7401 --warm-up-seconds 25 \
  --herd-start-seconds 100 --herd-seconds 10 --slot-boundary-seconds -1 --node-java-option=-Xmx1300m --node-java-option=-Xms1300m
tools/measure_failover.py pause,slow,starve,kill work --devices 1000000 --rate 10000 --tls --seed 7402 --warm-up-seconds 25 --generator-cores 4
```

One run each, on eight cores of a busy 32-core virtual machine. "Before" is `adb5f1cb`.

| | Before | After |
|---|---|---|
| Leader changes in 170 s | 18 | 3 |
| Of which returns | 8 | 0 |
| p99 of the median second, ms | 181 | 123 |
| Longest wait under `pause`, ms | 1,638 | 2,408 |
| Under `slow`; `starve`; `kill`, ms | 1,212; 1,573; 664 | 1,139; 1,491; 508 |

The three changes emptied the nodes with 46 and 25% steal time, once. No transfer rule takes part in `pause`; [the clients' search](bugs/bug-search-during-election.md) explains its spread.
With the lag rule back at 400 ms, a milder run (`30,4,10,15,8,2`, a tunnel of 25%, seed 7408, 150 s) also had three changes: two for CPU shortage and one for starvation. Its tenfold herd moved nothing.

Sixteen faults of `slow_writes` with `--standby --tls --seed 7403` cost 670 to 1,456 ms, and all 30 transfers named the slow disk.

### On separate machines

On 48 machines, leaders changed 2 and 4 times in a minute of the peak, against 7 and 15. On twelve, the rules above were too few. Nodes with 15 to 18% steal time kept their shards on full cores, where batches waited 126 to 211 ms,
beside followers with up to 30% idle. The median second's p99 was 620 and 528 ms, against 168 before. A shortage of CPU now also means under 10% idle at the leader and over 20% at the follower.
One run with that had 192 ms, and two changes in the minute. [The runs](where-time-goes.md#release-040) are listed together.

## Wrong guesses

- **That idle time is no use,** because no node has any at saturation. The usual case is one full node in a cell that has a reserve.
- **That only a starved leader needs a backoff.** Its followers often elect on its silence before its own detector fires. It then leads nothing, and got its shard back 3 s after the fault. Any starved node now starts one.
- **That fewer changes would remove the model's longest waits.** Both builds had one of over 20 s, when the worst node lost its core and the load generator's two cores saturated.
