# The node process

## Who may create an empty replica

A node that bootstraps whenever its disk is empty loses acknowledged data.

| Option | Flaw |
|---|---|
| A `--bootstrap` flag | It stays in a service definition |
| A one-time marker in the bundle | It returns when the bundle is deployed again |
| **Creation formats the replicas offline** | The data directory must be copied with the bundle |

With the last option a node has no bootstrap path. A bundle that is deployed again is an old disk, which the rejoin gate
already handles.

## Finding and stopping a node

A stored process id is stale once something else restarts the node, and may be reused. A node therefore writes its id into
the file that it locks, and `cluster stop` signals it only while the lock is held.

`cluster start` first waited only for healthy shards. Replicas start before the HTTP listener, so it could have returned before
a slow node served. A node now reports when its ports are open.

## The collector

`bench`, three nodes, 1 million devices, 10,000 commands/s for 40 s, seed 5, `-XX:MaxRAM=4g -XX:ActiveProcessorCount=1`,
a 96 MiB young generation, JDK 17. Each node had two cores of a machine with a load average above 110. One run each,
including the load; ranges are over the nodes.

| Options | Young pauses, their CPU | Full pauses, their CPU | Most CPU in one pause | p99 |
|---|---|---|---|---|
| Serial, minimal initial heap | 87 to 89, 2.4 to 3.0 s | 6 to 7, 0.6 to 0.9 s | 260 ms | 158 ms |
| Serial, `-Xms1g -XX:MaxTenuringThreshold=1` | 86 to 87, 3.1 to 3.5 s | 1, 0.2 s | 220 ms | 145 ms |
| G1 | 80 to 84, 2.0 to 2.8 s | None | 250 ms | 121 ms |

The machine was too busy for the latencies to decide anything, and G1's concurrent work, which is not in the table, had a second
core. The default remains the serial collector, which has no concurrent threads to share one core with. The heap starts small
so that many nodes fit on one machine. This is not settled: repeat it on an idle core.

Wrong guess: that a heap of flat arrays would make full collections negligible. The longest took 160 to 260 ms of CPU with
about 400 MB live, which is over the latency target.

On one-core machines, growing the heap to a million devices took seven full collections of 66 to 208 ms. With an initial heap
of 1,536 MiB, 11 of 12 nodes had none in their first 13 minutes, and the other had one of 396 ms. Young pauses were 13 to 36 ms.
Transparent huge pages made young pauses of up to 726 ms while the heap was first touched. They are now on for a dedicated machine, whose heap is
[touched at the start](order-path.md).

### G1 against a limit of 100 ms

The serial collector cannot keep every pause under 100 ms. A full collection with 590 MiB live took 418 ms, and a forced one 465 ms. Filling the book leaves about 1,050 MiB in the old
generation's 1,536. It then grows by about 0.5 MiB/s, and by about 200 MiB whenever a standby loads a snapshot.

`bench --tls --devices 1000000 --clients 20 --rate 10000 --seed 4107`, three pinned one-core nodes with `-Xmx3g`, JDK 17, about 100 s of load. One run each, in sequence, at load averages
of 25 to 75, so the latencies are weak evidence. All G1 runs have `G1HeapRegionSize=4m` and `JavaPriority9_To_OSPriority=6`. CPU is in ms per second and node.

| Collector | Longest pause in the last 100 s, ms | Median pause on each node, ms | Collector's CPU | p50, p99, ms | Filling the book, s |
|---|---|---|---|---|---|
| Serial, with one full collection and a forced one | 465 | 30 to 40 | 13 | 46, 131 | 58 |
| Serial, with none | 54 | 34 to 38 | 7 | 37, 90 | 61 |
| G1, young generation of 64 to 512 MiB, `MaxGCPauseMillis=40` | 52 | 20 to 23 | 68, of which 47 refine cards | 51, 121 | 64 |
| G1, 128 to 512 MiB, 60 ms, `G1RSetUpdatingPauseTimePercent=80` | 111 | 37 to 48 | 16 | 45, 122 | 76 |
| G1, 64 to 256 MiB, 50 ms, the same | 89 | 34 to 38 | 32 | 51, 153 | 69 |

G1 had no full collection, even while the fill saturated the core. The markets store references in old objects all the time, so concurrent refinement scans the same cards again and
again. Leaving the cards to the pause removes that cost, and lengthens the pause. Another run of the fourth row failed to fill the book while a build shared its cores.

The markets alone (`CellBenchmark`, a million devices, the fourth row's options, two processes of each side by side) took 357 and 368 ms per second at 3,333 commands/s for each shard, against 340 and 343 with the serial collector.
At 50,000 they took 757 against 762 and 767. The whole process, with its set-up and collections, took 106 and 110 s of CPU against 95.

**The default stays serial, and misses the limit.** The two settings that held it cost 2 to 6 points of a core in the collector alone, and no G1 run had a p99 under 120 ms. A rare pause of 0.4 s delays far fewer commands.
No run lasted 30 minutes. Repeat this once ticks allocate nothing, which should remove most of the dirty cards.

## The compiler

On one core, compilation was a quarter of the profile for minutes. A saturated node runs slow profiling code, which leaves the
compiler less of the core. Three one-core machines, 4,000 devices, 5,000 commands/s, a 40 ms entry interval, 120 s after a 60 s
warm-up; each figure is another set of machines.

| Options | p99, ms |
|---|---|
| Default | 209, 190, 209 |
| No C2 for Netty, gRPC and Raft | 234, 62, 154 |
| `InlineSmallCode=700`, `FreqInlineSize=100` | 78, 74, 90, on the machines of the first row |
| The same on JDK 25 | 84, 145, 160 |
| **Those two, `LoopUnrollLimit=20` and `LoopOptsCount=10`** | 49, 175, 46, 59, 66, 51 |

What the limits cost in peak throughput once everything is compiled was not measured. Nor was the gRPC server's fixed
flow-control window measured by itself; all of these runs had it.

## The demo's scenario

On plain `evening-peak`, the example silver order got none of its 30 kWh at once: a new market that expects a shortage books
little before the gate. With `advance_share_gain` at 0 it got 29.1 kWh, but the supply point did not bind in the first 40 s.
With night limits at 160% it filled. With evening limits above the feeders at 92% the supply point still did not bind, at 86% it
did after about 15 s, and at 80% within 6 s.
