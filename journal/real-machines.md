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
