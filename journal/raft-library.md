# The Raft library and what surrounds it

## Problem

A node has one core and hosts three or four Raft groups. On the target machines a small TCP round trip costs 230 to
290 µs of CPU and an fdatasync 650 to 1,600 µs. Consensus has to be correct, come from a maintained library, and leave most
of the core to the markets.

## Libraries

Three JVMs on loopback, one core each, fsync on, no TLS, a shared noisy disk (maxima varied up to 2.4× between runs). Cells
show 3 groups / 24 groups per node. The fixed load is 100 entries/s of 2 KiB per group.

| | Ratis 3.3.1, gRPC | SOFAJRaft 1.4.1 | MicroRaft 0.9, one shared log without recovery |
|---|---|---|---|
| Core used at the fixed load | 36% / saturated | 23% / 94% | 11% / 28% |
| p99 commit, ms | 5.5 / 2,500 | 2.8 / 46 | 1.5 / 8.4 |
| Most 16 KiB entries/s | 2,000 / 1,100 | 3,200 / 2,000 | 10,500 / 6,100 |
| Resident memory when warm, MiB | 519 / 660 | 891 / 1,815 | 227 / 250 |
| Worst kill-to-commit, s | 1.4 / 2.1 | 0.9 / 1.3 | 1.9 / 0.9 (clock run at 4×; about 2.6 otherwise) |

- MicroRaft was the fastest, but it commits on 2 of 4 voters: a change from four members to three with dropped messages
  diverged in 98 of 100 seeds. Its timeouts are whole seconds.
- Ratis 3.3.1 was the slowest and lacks three later safety fixes (RATIS-2644, 2902, 2906).
- Aeron Cluster was not run: it has no TCP transport, static membership, and no fsync by default.
- All three that were run lost acknowledged writes when a replica returned with an old or empty disk. See
  [safe-rejoin.md](safe-rejoin.md).

**Choice: SOFAJRaft, unforked**, with few groups per node.

## What replaces the library's defaults

| Default | Problem | Replacement |
|---|---|---|
| Bolt RPC | Hessian deserialization, an old Netty, and no point at which to gate votes | `NodeTransport` through the RPC service interface |
| RocksDB log | A key-value store for a file that is only appended to | Segment files |
| Vote file | No fsync by default | One sector, overwritten synchronously |
| Snapshot copier | Has no notion of a growing file or of an archive | Self-contained snapshots of hard links |
| Four timer wheels per group | Each wakes every millisecond | Four shared threads that sleep until a deadline |
| CRC64 of each entry | Bytewise, and computed twice on a follower | CRC32C on frames and on records |

With these, Bolt, Hessian, netty-all, RocksDB and JNA are all off the classpath.

Each change alone, from `replication_benchmark.py` (3 groups, 50 KB every 20 ms each). The 32-core machine was running other
work, at load averages between 17 and 128.

| Change | Measure | Library default | Replacement |
|---|---|---|---|
| Timer threads | Idle CPU per node | 10.5, 11.8, 12.0% | 3.7, 4.1, 4.5% |
| Five election checks per timeout instead of one | Kill to commit, 9 kills each, run side by side | 1.04 to 1.73 s, median 1.35 | 1.07 to 1.26 s, median 1.14 |
| No CRC64 | CPU per entry and replica | 1.65, 1.69, 2.38 ms | 1.38, 1.40, 1.54 ms |

The library checks for a silent leader once per timeout, so detection takes between one and two timeouts. Halving the
timeout would have met the failover goal too, but would also have halved the pause that a leader survives. Another 36 kills
at a load average above 110 gave 34 failovers under 1.5 s, one of 1.77 s and one of 2.53 s.

Without the CRC64, no checksum covers an entry while it is in memory between the socket and the disk.

## Where the CPU goes

One node under the same load, 60 to 110 s after its start, by thread:

| Work | Share of the core |
|---|---|
| Log writes and fdatasync, 150/s | 6.3% |
| Event loop, 10 MB/s in and out | 5.9% |
| JIT compilation, which was still running | 3.9% |
| Archiving with Zstandard, 7.5 MB/s | 2.6% |
| The library's queues, Raft handlers and timers | 3.4% |

The unit costs above predict at least 10% for the fsyncs and 5% for the messages. The library is not the bottleneck, so
another one would gain little. Fewer entries per second, or one fsync shared by a node's groups, would.

Tried and dropped: writing into zero-filled segments, so that fdatasync has no file size to update. In a microbenchmark a
50 KB write and sync took 430, 446 and 403 µs of CPU, plus about 25 µs to write the zeros, against 520, 495 and 508 µs for
an append. That is under 1% of the core for twice the bytes written. The file system was ext4 without a journal; measure
again on one with a journal.

## Library behaviour that the module works around

These come from reading the 1.4.1 source, except the last.

- It ignores a failed write of the term when it steps down. The module sends no response after any storage failure.
- It can report the end of a leadership whose start it never reported.
- It can drop an append that races with its shutdown. `PendingAppends` returns every context.
- It can apply an entry before the local disk has it. A snapshot waits for the disk before it archives the log.
- It reads a whole entry to learn its term, so the log caches its last four records.
- It installs a SIGUSR2 handler. A 110 s Flight Recorder session on three nodes left over 100 diagnostic files;
  with `_JAVA_SR_SIGNUM=40` it left none. `SignalGuard` now restores the JVM's handler.

## The step-down at a vote timeout

SOFAJRaft 1.4.1 keeps its write lock if a candidate's step-down at a vote timeout throws. `stepDownWhenVoteTimedout` stays on. By the source,
that step-down keeps the term, so it writes nothing, and it only stops and restarts timers and replicators. Without it, a cut-off
candidate raises its term at each timeout with no pre-vote, and deposes a healthy leader when it returns.

That still holds after [the changes against split votes](split-votes.md), which depend on it: only a candidate that returns to a pre-vote meets their arbitration again. The step-down reaches three pieces of our code, and none
can throw. The vote timer only cancels a task, `ElectionTimer` sets a reference, and `SnapshotTransfer.cancel` cancels a future. `SplitVoteTest.candidateWithoutVotesReturnsToPreVotesInItsTerm` fails with the option off.
