# The order path outside the markets

## Problem

At 150,000 commands/s, a one-core node has 6.6 µs per command, and about 2 µs of it for everything but the markets. On
one-core virtual machines at 10,000/s, that part took about a third of the core.

These machines differ greatly. Three nodes of one cell, with the same work, were 16%, 67% and 77% busy. Settings were therefore
compared on one machine: either side by side on pinned cores, or by switching the setting every 6 s within one run.

## Where the time goes

A middling machine with a million devices at 10,000/s, after the changes below, in percent of its core:

| Part | Share | Depends on |
|---|---|---|
| The network tunnel | 9 to 12 | Packets: 400 a second each way |
| The event loop, with gRPC and TLS | 10 | Messages. BoringSSL is in use, and is 1 of these 10 |
| Log writes and fsyncs, with the kernel's workers | 9 | Entries |
| Raft's other threads and the sequencer | 5 | Entries |
| Responses and quotes | 2 | Mostly entries |
| Decoding commands, encoding events, history | 1.5 | Commands |

Over half of the JVM's time outside the markets is in the kernel, mostly in thread switches and device notifications. Halving the
entries saved about 10 points, so an entry costs about 1.3 ms on each replica. The budget of 2 µs is not met. A saturated cell
decides 55,000 to 75,000 commands/s. The markets then take 53% of a core, the other work per command 10%, and entries, snapshots, the
compiler and the kernel about 30%: in all, about 6 µs per command outside the markets.

## Each change alone

`bench --tls --devices 500000 --rate 40000`, 15 s after 20 s of warm-up, seeds 921 to 923, commit `fa76bc7`. Four clusters ran at once on
pinned cores of an otherwise idle 32-core AMD EPYC, the upper four rows alternating with the lower four. The host was busier
during the lower rows' first and third runs. Every result had 50% firm energy and no violation.

| Setting | p50, ms | p99, ms | CPU of three nodes per command, µs |
|---|---|---|---|
| All changes | 18, 18, 18 | 41, 40, 40 | 44, 43, 41 |
| Without priorities | 19, 19, 20 | 44, 52, 53 | 43, 43, 43 |
| Without huge pages | 18, 19, 18 | 63, 40, 42 | 45, 45, 43 |
| With a 96 MiB young generation, not 512 | 18, 18, 18 | 38, 40, 46 | 42, 45, 45 |
| With a fixed 20 ms between entries (`4a7157e` reverted) | 24, 22, 26 | 60, 43, 250 | 52, 42, 61 |
| That, with the earlier JVM options | 27, 25, 38 | 95, 57, 164 | 51, 46, 66 |
| The fixed interval with the JVM's default inlining | 28, 22, timed out | 188, 40, timed out | 74, 64 |
| The fixed interval with `UseAVX=2` | 24, 23, 26 | 83, 46, 91 | 51, 44, 60 |

Entry timing gains about 4 ms of median, and priorities 3 to 13 ms of p99. Huge pages were expected to halve a command's cost, as they did
before the markets prefetched their state. Here they save 1 to 4% of the CPU, which is within the spread of the runs. The larger young generation shows no gain in runs this short.

One load generator on eight cores offered and checked 219,000 commands/s against 24 local nodes with a million devices, in one run of 10 s.
It used 2.7 cores, sent at most 9 ms late, and saw a p99 of 37 ms.

## Twelve machines

4 million devices at 40,000/s, with the data on the plain virtual disk, one run each. Neither crosses a gate or a slot boundary. Both had 50.7% firm
energy and no violation. The second has cheaper ticks, and its machines may have been quieter.

| Commit | Measured | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|
| `fa76bc7`, with a profiler on four nodes for 60 s | 300 s | 23 | 203 | 713 |
| `f3c6a23`, with the lag limit [alternating](#priorities) | 420 s | 21 | 49.9 | 140 |

The first run went on to 400,000/s for 10 s. All commands were decided, the slowest after 8.8 s, and latency was normal about 10 s after the herd.

## Entries

Four cells of virtual machines, 100,000 devices each at 10,000/s, switching between the rows every 6 s for 150 s. Latencies
are those of the median second, for each cell. CPU is the mean over the 12 nodes.

| Setting | CPU | p50, ms | p99, ms |
|---|---|---|---|
| 20 ms between entries | 69% | 32, 37, 28, 27 | 132, 88, 65, 85 |
| The same, with followers at a low priority | 70% | 31, 36, 27, 26 | 112, 85, 68, 81 |
| That, with all leaders proposing at the same instants | 71% | 31, 33, 28, 26 | 86, 79, 65, 75 |
| 40 ms, with followers at a low priority | 59% | 39, 46, 38, 37 | 73, 82, 63, 64 |

On slow machines the longer interval costs 10 ms of median and improves the tail. The interval is now twice the commit latency, within 20 to 40 ms.
That latency first included the entry's own commands, which fewer entries do not make cheaper: `SequencerTest` showed a herd's
worst latency at 74 ms, against its limit of 60.

A batch also waited twice, for up to 10 ms in the client and up to 20 ms in the leader. An entry now leaves when a batch arrives within a
quarter of the interval. Simultaneous proposals were expected to share warm caches and packets. They saved no CPU, and were dropped.

## Priorities

Followers and snapshots first ran at nice 10; [the values changed later](#the-tail). In the first design (`9d50bcd`), a lagging follower applied its next entry at the normal priority.
That cannot help a thread that is inside a long entry: on a saturated node, one entry took 28 s. Now the leader
drops to the followers' priority while any of them lags. Alternating a limit of 16 entries with 60 every 30 s gave a p99 of 50.2
against 49.4 ms at 10,000 commands/s per cell, so 16 stayed at first.

That was wrong near capacity. At 90,000/s the median second had a p99 near 45 ms, but bursts of several seconds reached 400 to 800 ms.
A snapshot competes with the followers, they fall 16 entries behind, and the leader loses its priority. Three pinned cores, a million devices,
seed 304, 35 s after 30 s of warm-up, alternating runs:

| Setting | p99, ms |
|---|---|
| A limit of 16 entries | 287, 46, 725 |
| A limit of 100 entries (chosen) | 60, 52, 52 |
| 16 entries, and no snapshots by apply time | 57, 50, 49 |

The last row would make a restart replay for minutes.

## Snapshots

Under load the apply thread encodes nearly the whole shard, about 120 MB, at once. Writing those chunks straight to the file
keeps them out of the old generation. But on a virtual machine, half of a snapshot's profile was the kernel touching new page cache,
at about 4 ms per MB. So followers write directly, and a leader queues on its touched heap and takes fewer snapshots. The gain of
each part was not measured.

## Event encoding

Half of an event's cost was in `String.getBytes`, and in a checksum over bytes that had just been copied. Writing ASCII directly and checksumming
once per entry took 8,000 recorded events from 433 and 479 ns each to 362 and 257 ns, on one busy virtual machine. Decoding, which did
not change, varied from 131 to 211 ns in the same runs, so this gain is within the noise.

## Collectors

One cell each, 300,000 devices at 10,000/s, a 96 MiB young generation, one node's safepoints in the last 60 s:

| Options | Longest pause | Note |
|---|---|---|
| Serial | 112 ms | Pauses over 100 ms while the heap grew |
| Serial, huge pages, touched at the start | 33 ms | Touching 1.5 GiB took 5.6 to 6.5 s on a new machine, and 0.2 s again at once |
| G1, the same | 200 ms | A saturated machine |
| Shenandoah, the same | 37 ms | The cell fell seconds behind. One run cannot tell whether the machines or the collector caused that |

With 512 MiB and a million devices at 10,000/s, a young pause of 20 to 60 ms comes about every 17 s. `MaxTenuringThreshold` of 1 or 0 did not clearly
shorten it, and 0 promoted 300 MB more. The heap grows by 0.65 MB/s, so a full collection is due after about 20 minutes.

## Rejected and not tried

- Preallocated log segments. An append with its fsync took 490 to 630 µs of CPU on journalled ext4 over a loop device, and an overwrite 120 to
  140 µs. On the plain virtual disk it was 90 to 170 against 60 to 120 µs. The fault checker finds unsynced bytes and torn tails by
  file size, so preallocation would disable those two checks.
- Compiler thresholds. After five minutes, interpreted and first-tier code were 3% of the time outside the markets.
- Sending entries to the second follower in larger, later batches. It would save a third of the messages, but a pause of
  the first follower would then delay commits.
- A Raft that runs on the event loop. A leader's entry passes through seven threads.

## A thousand machines

Reading the benchmark found three things that grow with the square of the cluster or pass through one node:

| Before | Now |
|---|---|
| Each load machine searched all shards for one device of each shard: 810,000 calls at 900 shards | One named device and shard for each load machine |
| Each load machine polled the status of all nodes, through the first node | Only the loading machine does. The others poll one node's routing version |
| `audit` needed every node's files, and `backup` copied one shard at a time through one node | `audit` reads a backup, which copies 16 shards at once from their own nodes |

420 nodes on 14 eight-core machines, with 4 million devices and six load processes, began their warm-up after 108 s. Ten
nodes were killed and restarted. The backup of 2.1 GB took 13 s, and its audit 85 s, with no violation.

## Why virtual machines were four times slower

Pinned cores decided 35,000 commands/s each within the latency target, and virtual machines 8,000, although they saturated only near 20,000.
All runs below used the same twelve machines, as four cells with a million devices each unless they say otherwise. Those that finished had about 50% firm
energy and no violation. CPU is in points of one core, from each thread's `schedstat`.

### The machines

| Probe | Result |
|---|---|
| Dependent reads in 512 KiB, 8 MiB and 512 MiB | 5 to 12 ns; 146 to 194 ns on nine of twelve; 181 to 344 ns |
| Writing 1 MiB into new pages of the page cache | 3.3 to 4.6 ms of CPU |
| The same with direct I/O | 0.08 to 0.23 ms |
| Appending 24 KiB with fdatasync; overwriting it | 117 to 292 µs of CPU; 53 to 73 µs |
| Huge pages granted | The whole heap |
| Steal | About 1 point with a third of the core idle, and 5 to 10 when saturated |

In effect there is no third-level cache. That probably explains why an entry is so expensive: the code of the kernel, Netty and Raft is cold each time.
The guest returns free pages to its host, so a new page of the page cache is a fault in the host.

| Thread, on four machines at 33,000/s, before the changes | Points |
|---|---|
| Applying entries | 30 to 35, of which ticks are about 12 |
| The tunnel, with 360 packets a second each way | 7 to 9 |
| Log writes and the kernel's workers | 6.5 to 8 |
| The event loop | 6 to 8 |
| Raft's other threads and the sequencer | 3.5 to 4 |
| The compiler | 2 to 3 |
| Responses and quotes | 1.5 to 2 |

A command is 37 bytes in the log, and a node switched threads 6,000 times a second.

### The tail

Snapshots made it. A follower takes one about every 30 s at these rates. Writing it through the page cache stalled that follower for 1 to 3 s.
It then lagged by 100 entries, and the node's leader lost its priority for several seconds. A herd reached the same limit, so its clients
waited for work that only followers needed.

Snapshots, archives and checksums now use direct I/O, and the limit is 500 entries. These two were measured only together: a cell at 33,000/s had a p99 of 57 to
266 ms before, and three of four cells at 51,000/s had 82 to 121 ms after, with a 40 ms interval for part of the time. The fourth was saturated.

The higher limit has two costs. A failover can have to apply a longer backlog: a node killed 7 s into the herd was replaced in 1.6 s, against 1.1 s
afterwards. And a rate that followers cannot sustain shows a good latency for a minute, so `bench` now reports their lag.

### Gains one by one

Settings switched every 6 s within a run. CPU is the mean over the nodes, without the compiler and snapshots. p99 is that of each cell's median second.
In the first run, the second cell was saturated.

| At 51,000/s | Applying | The rest | p99, ms |
|---|---|---|---|
| None of these | 42.9 | 28.3 | 72, 512, 55, 46 |
| The second follower gets entries with its heartbeat (kept) | 41.4 | 25.3 | 63, 237, 50, 40 |
| Followers apply four times a second (kept) | 40.6 | 27.5 | 62, 188, 49, 38 |
| 40 ms between entries, and 35 ms between a client's batches | 42.8 | 20.3 | 97, 146, 91, 87 |

The first of these was [rejected earlier](#rejected-and-not-tried), because a pause of the first follower would delay commits. Sending to both after 12 ms
without a commit removes that. The second moves up to half a point of work into the next setting's period, so it gains a little less than it shows.

| At 66,000/s | The rest | p99, ms |
|---|---|---|
| 20 ms between entries, or twice the commit latency | 25.2 | 64, 262, 49, 48 |
| Up to 40 ms as the process gets busy (kept) | 22.7 | 68, 86, 60, 57 |
| That, and the leader tells clients to wait half its interval | 21.5 | 87, 113, 70, 64 |
| That, and a tick shares its entry with waiting commands, as it does now | 21.2 | 83, 95, 69, 65 |

The advice to clients cost 7 to 27 ms for one point, and a separate entry for each tick gained nothing. In another run, 52 ms between entries saved 3 more
points for 8 to 14 ms of p99, so a saturated node now waits 55 ms.

### What did not help

| Attempt | Result |
|---|---|
| Direct I/O for followers' history (`0f5fb03`) | 71.8 points against 71.9, although the profile had shown 2% in new pages |
| Direct writes of a leader's snapshot, without the queue on the heap | Worst waits of 120 and 319 ms, against 84 and 112 ms |
| A 160 MiB young generation | 450 MB less resident and pauses of 15 ms, not 22. But at 66,000/s the old generation was full within about four minutes, and a full collection takes 200 to 280 ms |
| Prefetching 12 or 80 commands, not 32 | Within the noise |
| Followers that apply once a second | About 2 points, after allowing for the work that moves between periods. Not kept, because a handover would wait for that backlog |

JVM options were compared with two clusters on the same machines, two nodes for each option, after four minutes. Equal work differs by up to 20% there.

| Options | CPU for applying | For the rest |
|---|---|---|
| JDK 25 with compact headers | 1.10, 0.96 | 1.02, 1.00 |
| The default inlining | 1.13, 1.03 | 1.24, 1.25, and still compiling |
| Lower thresholds for the second compiler | 1.04, 0.92 | 0.74, 1.19 |
| Only the second compiler | 1.02, 1.00 | 0.92, 0.97 |
| Only the first compiler | 1.33, 1.47 | 1.05, 1.46 |

None was kept. The compiler needs 15 to 20 s of CPU, and a saturated node gave it 4 points. It now runs at nice 6 and followers at 15, which was not measured alone.

Of 579 MB of live heap with a million devices, 534 MB were `int` and `long` arrays, which is how the markets store their state. The server has little to give back. Resident
memory stays at 2.3 GB, because a smaller heap means full collections.

### Results

Twelve machines with 4 million devices, in two runs: most seconds at 40,000/s had a p99 of 35 to 45 ms. In the herd of 400,000/s the worst second had 87 ms, and 95 ms until the
kill in the second run. It was 4.7 to 6.7 s over the herd before.

At 60,000/s, old (`7492a19`) and new (`f6f81c9`) alternated on each cell, for 60 s after 60 s of warm-up. The new build also has the changes to the markets of that time.

| p99, ms | Cell 1 | Cell 2 | Cell 3 | Cell 4 |
|---|---|---|---|---|
| Old | 1,606, 713 | 3,080, 1,540 | 1,253, 350 | 492, 344 |
| New | 80, 70 | 82, 100 | 75, 67 | 70, 61 |

The median was 25 to 62 ms before, and 28 to 50 ms after. Higher rates had one run each, on the build of the moment:

| Offered | p99 of each cell, ms | Followers' lag at the end, entries |
|---|---|---|
| 66,000/s | 75, 77, 71, 71 | 9, 64, 51, 11 |
| 78,000/s, with a profiler | 78, 7,406, 71, 68 | 285, 747, 101, 63 |
| 90,000/s | 10,682, 21,365, 89, 92 | 662, 994, 7, 47 |
| 84,000/s, at `c1520ce`, for 90 s | 87, 1,745, 81, 85 | 54, 718, 47, 13 |

At 78,000/s the markets are 66% of the JVM's profile, codecs and history 8%, the event loop 8%, the log 5% and Raft's other threads 5%. Neither replication nor the wire
format is near a third, so no shared log was built. The rest of the order path is now about 22 points, and 50,000 per core would need the markets to be about twice as fast.

Past its capacity, a cell is unfair: the slowest node's own shard waits for seconds, while the other two leaders keep sending it entries. Leaders do not slow down for a follower's lag.

### The saturated interval on fast cores

55 ms was chosen on virtual machines, for throughput. On pinned cores it put the median near 50 ms, and p99 failed before the CPU ran out. Alternating
`e8e104c` with the same code at 32 ms, 1 million devices, 50 s after 50 s of warm-up. The host was contended in the first pair.

| Offered | p99 at 55 ms | p99 at 32 ms (chosen) | CPU at 55 ms, s of 150 | CPU at 32 ms |
|---|---|---|---|---|
| 105,000/s | 145, 77, 88 | 84, 59, 54 | 132, 105, 107 | 131, 110, 103 |
| 120,000/s | 166, 84, 104 | 80, 61, 62 | 146, 116, 116 | 146, 121, 114 |
| 135,000/s | 210, 84, 129 | 96, 62, 72 | 149, 124, 125 | 149, 126, 124 |

At 120,000/s, `7492a19` had a p99 of 1,622, 578 and 13,107 ms in runs of this length, alternating with 100, 96 and 103 ms at `ec21dcb`.

## Why virtual machines were still twice as slow

Pinned cores reached 50,000 commands/s each, and virtual machines 23,500. The processors are the same model. The main difference is not virtualization, but neighbours:
with the other cores of the local machine busy, its pinned nodes were as slow as virtual machines. Points of a core at 72,000/s, with a million devices:

| Part | Three virtual machines | Three pinned cores of a busy machine |
|---|---|---|
| Applying entries | 45, 50, 54 | 51, 53, 53 |
| The event loop | 6 to 7 | 7 |
| The log's thread | 4 | 4 |
| The compiler, after two minutes | 2 | 3 |
| The JVM's other threads | 6 to 7 | 7 |
| The tunnel | 7 | None |
| The kernel's workers | 3 | Not counted; they can use other cores |
| Steal | 1.5, 3.7, 7.0 | Not measured |

On a quiet machine, a whole pinned node took 84 to 93 points at 150,000/s: 5.9 µs a command, against 10.3 µs here. The tunnel, the kernel's workers and steal then take
another 11 to 17 points of a virtual machine. The likely way in which neighbours hurt is the shared third-level cache; these machines have no performance counters to prove it.

| Dependent reads | Three virtual machines, ns | The busy local machine, ns |
|---|---|---|
| 512 KiB | 6, 6, 5 | 14 |
| As many lines, each on its own 4 KiB page, inside huge pages | 36, 43, 35 | 60 |
| 4 MiB | 122, 18, 188 | 181 |
| 512 MiB | 195, 184, 257 | 317 |

The machine that kept 4 MiB in its cache was 62% busy in a later run, and the other two 78% and 86%. The second row suggests that the host maps the guest's huge pages with small ones.

These are not causes: collections take 0.4 points, TLS 0.5, and interpreted or first-tier code 0.7% of the JVM's samples. Huge pages cover the whole heap.

### One batch for each entry

A client sent three batches for each entry. A leader above 50% CPU now asks for one, and a tick joins the next entry. Settings switched every 6 s at 72,000/s.
CPU is that of the event loop, the log, Raft, the sequencer, responses, the tunnel and the kernel's workers. Latency is that of the median second.

| Setting | Packets received a second | CPU of each node, points | p50, p99, ms |
|---|---|---|---|
| A batch every 10 ms | 282 | 21.9, 16.0, 22.3 | 36, 64 |
| **One batch for each entry of 32 ms** | 211 | 18.4, 13.8, 19.4 | 37, 65 |
| One for each entry of 37 ms | 214 | 17.8, 14.2, 18.6 | 42, 72 |
| In another run, 32 ms without the allowance for lateness | 208 | | 36, 73 |
| The same at 44 ms | 226 | | 51, 117 |

[Half the interval](#gains-one-by-one) had cost 7 to 27 ms, because commands waited in the client and again in the leader. With the whole interval, the entry leaves as the batch arrives.
That first failed after each late batch, whose successor counted as early; the leader now allows for the lateness. Several clients of one shard are not in phase, so on a saturated
node theirs can wait 22 ms longer than before. The benchmark has one client for each shard, and does not measure that.

On quiet pinned cores, alternating `6bc4450` with `7f8a30f`, which also has the quotes and buffers described below and in [the memory journal](node-memory.md). Each rate ran for 20 s:

| | Before | After |
|---|---|---|
| CPU of three nodes, s of 180 | 167, 159, 151 | 150, 150, 140 |
| p99 at 135,000/s, ms | 105, 57, 54 | 57, 60, 55 |
| At 150,000/s | 97, 60, 80 | 65, 67, 65 |
| At 165,000/s | 74, 125, 62 | 69, 64, 58 |
| Oldest quote, ms | 591, 585, 570 | 331, 337, 338 |

On virtual machines, with the markets' changes of that time too, the rate rose in steps of 30 s. At `54b033c`, the cell of the runs above had a p99 of 63, 61, 72, 79 and 78 ms
from 78,000 to 114,000/s, with a followers' lag of 146 entries after 105,000/s and of 30 at the end. At `8785d29`, two other cells failed their first step, 90,000/s, with a p99 of 688 and 379 ms.
They saturated near 100,000/s, with 6 to 9 points of steal. Their load hosts had only two cores, but the servers had no idle time. 50,000 per core is not met.

Those two cells also took a herd from 10,000 to 100,000/s, with 50 s of warm-up. Its p99 was 926 and 247 ms with one batch for each entry, and 1,057 and 157 ms with a batch every 10 ms.
Ten minutes earlier, after two minutes of load, the first cell had 136 ms. Only that run is near the 100 ms of the twelve-machine herds.

### Attempts that were not kept

| Attempt | Result |
|---|---|
| A preallocated log with direct, synchronous writes | In a probe with 70 writes a second, 1.4, 0.8 and -0.7 points less than appending |
| Direct I/O for 10 MB/s of history | In a probe, 1.3, -0.1 and 1.1 points |
| `SCHED_IDLE` for followers, snapshots and the compiler | p99 70 ms against 75, with the same CPU. It needs native code |
| Followers that take turns, so as not to evict each other's state | 4.0, 0.2 and 0.3 points, and p99 68 ms against 75. One stalled replica would stall the other |
| The parallel collector, which copies depth first | 0.99 of the CPU per command, in [paired runs](command-cost.md#paired-runs) of the markets alone |
| JDK 25 with compact headers | 1.02, or 1.03 with the parallel collector |
| A 16 MiB young generation | 0.97, but [a small one fills the old generation](node-memory.md#the-heaps-size) |
| No huge pages | 1.21, 1.20 and 1.00 in three periods |

## Quote age and the slot boundary

Quotes went out on every second tick, so a client's quote was 540 ms old without any stall, and a pause of 537 ms at the slot boundary took it past 1 s. They now go out on every
tick, which costs about 0.4 points.

Three replicas closing their slots at once were the suspect for that pause, but followers yield to the leader. The leader runs the code first, so it loads the classes and interprets it: its
entry took 141 to 198 ms with 72 to 97 ms of CPU, and a follower's 28 to 50 ms of CPU. Two fifths of the leader's time went into encoding the settlement with generated builders and
`BigInteger.toString`. That now uses the event encoder's compiled writer. The rest is the markets' own close, and the next tick, which runs deoptimized code.

At 10,000/s, p99 in the boundary's second was 195 and 215 ms before, with a million orders. With the new encoder it was 205 ms at the end of the 26-minute run, with about 1.8 million orders.
With the markets' shorter close too (`8785d29`), it was 129 ms with a million. The machines differ, so the encoder's own gain is not measured.
