# The fixed cost of replication

## Problem

[The study](data-plane-study.md) found 70 threads and 19,000 context switches a second on a node, and the log's benchmark 1.4 ms of CPU per entry
and replica. The guess was that thread hand-offs and timers were most of that.

## Profile

`ReplicationBenchmark` with a node's collector, three pinned cores, no TLS, and 4 KB every 20 ms in each of three groups. Between 30 and 45 s after the start, on a busy machine,
the compiler took 18% of a core and everything else 19%: the event loop 5.9, the log's writers 5.8, the Raft threads 2.5, and the library's pools and queues 4.5.
An entry passes through five threads on the leader and three on a follower, and no Java method had over 1% of the samples outside socket and file writes.

After 30 s of warm-up at ten times the rate, on a quiet machine, it is 7.7% of a core: **0.5 ms per entry and replica, and 2,000 context switches a second.** So the 1.4 ms
was mostly compilation and large entries, and replication causes a tenth of the study's switches. The study's single loop, without elections, took 3.2%.

## Each change alone

Commit `1c29781` has every variant behind a switch, and `experiment/run.sh`. All ran side by side on one disk, three times. The figures leave out the compiler and the kernel's workers.

| Variant | CPU, % of a core | Context switches/s | Commit p50 and p99, ms | Verdict |
|---|---|---|---|---|
| None | 8.7, 6.8, 7.7 | 1,955 | 1.5, 4.1 | |
| One request for a follower's deferred entries | 8.4, 6.9, 7.7 | 1,807 | 1.6, 3.9 | Kept for 7 and 10% fewer TCP segments in two pairs of runs, because [packets are expensive on virtual machines](order-path.md) |
| The library's pool replaced by the group's thread | 8.5, 6.2, 7.3 | 1,817 | 1.4, 3.6 | Rejected. The library's registry of pools is global and has no removal, and some tasks block |
| Appends and responses handled on the event loop | 8.3, 6.9, 7.4 | 1,637 | 1.5, 3.5 | Rejected. The handlers take locks that a stalled disk can hold |
| No timer for each request | 8.1, 7.2, 7.8 | 1,936 | 1.4, 3.8 | No gain |
| `SCHED_BATCH`, so that a wake-up preempts nothing | 8.0, 6.6, 7.4 | 1,519 | 1.5, 9.0 | Rejected for its p99 |
| A log that is extended with zeros, 256 KiB at a time | 7.4, 6.3, 7.2 | 1,768 | 1.2, 2.9 | Not kept. `power_loss` and `torn_log` find a log's end by the file's size, and need a replacement first |
| All but `SCHED_BATCH` | 7.0, 5.8, 6.2 | 1,355 | 1.1, 3.1 | |

The last two figure columns are medians of the runs. The guess was wrong: all the changes together save 1.5 points of a core.

One fsync per node and round was not built. A node already has only about two, for the group that it leads and for one in which it is the primary follower, and
a shared log would end the separate directories on which moves, quarantine and forced recovery rely. The cost follows the number of entries, so the length of a round matters more.
