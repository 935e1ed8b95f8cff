# The cost of a command

## Problem

With a million devices, a command took 10 µs in the markets on a busy machine, and 6 µs on an idle one. The target leaves about 3.
The profile was flat, with a fifth of it in `Table.get`.

## The limits

Random reads of a 512 MB array on the busy machine:

| Access | ns per cache line |
|---|---|
| Each read depends on the last | 600, or 300 with huge pages |
| Independent reads | 22 |

A command read about 110 lines: 67 for its feeder's objects and 43 of data. With the same commands confined to 500 devices at a time, so that
nearly all reads hit the cache, it took 2.6 µs. That is the floor for this matching logic.

## Each change

`EngineBenchmark` at 150,000 commands/s, single runs on the busy machine, where equal runs differ by up to 20%:

| Change | Before, µs | After, µs |
|---|---|---|
| Prefetch 32 commands' state in passes | 10.4 | 6.3 |
| One table for a slot's boundary, position and price; short ids inside their rows; dense offers; a flat list of each feeder's objects | 7.5 | 5.7 |
| A cached trading limit, and fewer divisions | 4.4 | 3.9 |
| Sort each 25 ms entry by feeder (not kept) | 4.0 | 4.0 |
| The same with 50 ms entries (not kept) | 4.0 | 3.6 |

The first two together, on an idle machine and alternating `f6009f8` with `1499d1e`: 6.3, 5.3 and 5.9 µs became 3.3, 4.4 and 4.0 µs. With the
[cheaper ticks](queue-scans.md) and the [order path](order-path.md) of that commit, three pinned nodes offered 120,000 commands/s decided 114,000 to
120,000, against 64,000 to 72,000. The third change is within the noise.

## Paired runs

Two JVMs pinned to one core share its noise, so their ratio repeats to 1 or 2% on a busy machine. With 600,000 devices at 100,000 commands/s:

| Change | CPU per command, relative |
|---|---|
| Prefetch long ids, three lines of a schedule, and all released slots together (kept) | 0.98 |
| Split a slot into segments only when the order takes it (kept) | 0.93 |
| A prefetch window of 12 | 1.01 |
| Constant row widths in the order and slot tables | 1.00 |
| Loops in place of `System.arraycopy` for schedules | 1.00 |
| No prefetch of a feeder's objects | 1.10 |
| Refreshing each traded slot twice, as a probe of its cost | 1.03 |
| The JVM's default inlining limits, not a node's | 0.98 |
| JDK 25, with or without compact headers | 1.04 |

On an idle machine, alternating `7492a19` with `609295e`, 3.4, 3.1 and 2.8 µs became 3.4, 2.2 and 2.6 µs: less clear than the paired runs.

Removing instructions gains nothing. What remains appears to be cache misses and mispredicted branches, spread over dozens of methods.

## A node's own conditions

A node applies one shard's entry at a time, and the benchmark's busy devices soon hold nine orders each. These paired runs therefore use 333,333 devices at
64,000 commands/s, 25 ms entries, and a cache that is emptied between entries. Out of the cache, a line costs 35 ns and each adjacent one 17 ns, even when the reads are independent.

| Change | CPU per command, relative | Ticks |
|---|---|---|
| Keep a home's orders and schedules adjacent, and prefetch a schedule's real length (kept) | 0.97 | 0.98 |
| The real length alone | 1.02 | 1.00 |
| Also sort each entry by feeder, not counting the sort | 0.87 | 1.03 |
| A prefetch window of 96 | 1.06 | 1.01 |
| Skip the outlook and the release retry on idle visits | 0.99 | 0.99 |
| Prefetch the ended ids, and a parent's rows of its children | 1.03 | 0.99 |

Sorting is the only sizeable gain, and was not kept. A server's decisions must be in batch order, so the client would have to sort, and undo that in the
results. With the 800 commands of a batch on a slow machine, sorting gives only 0.95, or 0.94 if a repeated feeder is prefetched once.

## On the shard's supply position

`CellBenchmark 333333 1 7 warm:50000:5 high:50000:15`, with a node's JVM options. Each pair ran side by side, once, on two cores of a busy Xeon virtual machine.
Runs at different times differ by up to 20%, so only the ratios compare.

| Change | Commands, µs | Ratio | Events |
|---|---|---|---|
| Test once whether the window is idle, before the holdback's scans. They ran for each polled slot, and a congested window discarded the result | 9.43 to 7.62 | 0.81 | Equal |
| Store the horizon's first epoch slot, which saves a division in each price lookup | 7.62 to 7.41 | 0.97 | Equal |
| At a tranche edge, shift the import and export costs separately, instead of refreshing the slot in every feeder. Scan for new prices in one loop | 6.26 to 5.85 | 0.93 | Differ; served 49.30 to 49.33% |
| Read the delivered floors, and a slot's waiting curtailment, only where they decide. Prefetch two more bit sets | 5.85 to 5.40 | 0.92 | Equal |
| Record no parts for a new fill at one cost, and test the top rent level first | 5.40 to 5.45; filling the book, 10.03 to 9.47 | 1.01; 0.94 | Equal |
| No lambda for a price refresh and no streams, measured with an unrolled comparison of ids that was not kept | 5.98 to 5.92 | 0.99 | Equal |
| Store the trading second (not kept) | 5.99 to 5.98 | 1.00 | Equal |
| A prefetch window of 16 (not kept) | 5.92 to 6.01 | 1.02 | Equal |
| Prefetch a traded slot's turnover and part-slot limits (not kept) | 5.18 to 5.14 | 0.99 | Equal |
| Sort each entry by device id, not counting the sort (not kept). The whole engine took 1.01 | 5.18 to 5.02 | 0.97 | Differ |
| The JVM's default inlining; an inlining depth of 30; limits between the two (not kept) | 5.98 to 5.99; 6.01; 5.79 | 1.00; 1.01; 0.97 | Equal |

The first change adds one scan of the window to an order in an idle market with flat prices. That case was not measured.

The kept changes together, in `CellBenchmark 1000000 3 SEED warm:50000:3 high:50000:10 herd:33333:4`, seeds 31 and 32:

| Phase | Commands before, µs | After | Whole engine before, µs | After | Served before, % | After |
|---|---|---|---|---|---|---|
| Filling the book | 15.3, 15.3 | 9.6, 9.5 | 24.9, 24.8 | 19.3, 18.8 | 47.60, 47.66 | 47.60, 47.65 |
| 50,000/s | 9.6, 9.4 | 6.3, 6.3 | 17.0, 16.7 | 13.7, 13.6 | 49.20, 49.15 | 49.21, 49.15 |
| Herd | 12.5, 13.0 | 9.4, 9.7 | 23.4, 23.9 | 20.2, 20.7 | 45.66, 46.06 | 45.83, 46.14 |

The target of 3 µs for the whole engine is missed. What remains of a command:

| Part | Share, % |
|---|---|
| Trades: price, rent, ledger, position, and the refresh of the slot | 23 |
| Prefetch | 18 |
| Segments, tranche reservations and the slot's cache misses | 13 |
| Evaluating the open slots | 9 |
| Adopting the prices that other feeders have moved | 7 |
| Finding the device and the order | 6 |
| Loading and storing the schedule, the release plan, denials, terms, the event and the rest, none above 4 | 24 |

With 10,000 devices, whose state is far smaller but whose devices each get many more commands, a command took 5.7 µs against 5.2. That and the sort suggest that cache misses no longer lead.
A trade evaluates the rent level about twelve times and the tranche about nine. The next step is to evaluate each once, and to read energy prices from the shard's position instead of copying them into every feeder.

An amendment that fills or releases in later slots allocates nothing, which `CommandAllocationTest` checks. Before its fixes all commands averaged 330 bytes, of which 70% were the growth and compaction of the order tables.
`simulate` gains little: on `evening-peak` at scale 0.01, commands were 2% of its samples and curves 68%.

## Counting instructions

The virtual machines have no hardware counters, so a JNI agent single-stepped about 200 compiled commands, and resolved each address to its inlined Java frames.
A command ran **about 21,000 instructions** in over 200 KB of code, and a trade about 3,500. The first trace ended early, so 21,000 is extrapolated.
The earlier estimate of the work was several times too low: a `Table` getter is about 12 instructions, a `BitSet.set` 35 and a `String.charAt` 20.
The same trace lists each cache line's first reader. The prefetch costs about 45 ns for each separate array that it reads, and 9 ns for each line of adjacent objects.

For timing, the builds ran in one JVM in separate class loaders, and took turns entry by entry on one core of a busy AMD EPYC machine. Their ratio repeats within 3%,
where two equal JVMs on two cores differed by 20%. Each range covers three seeds of `CellBenchmark 333333 1 SEED warm:50000:3 high:50000:7 herd:33333:5`.

| Change | Filling | 50,000/s | Herd | Events |
|---|---|---|---|---|
| No rent level while `max_curve_rent` is 0, one headroom in a refresh, no price test without a limit price, flat sibling steps and trimmed fills | 0.88 to 0.89 | 0.87 to 0.90 | 0.83 to 0.84 | Equal |
| The position keeps each slot's next tranche, and lists its slots by price version | 0.96 to 0.98 | 0.94 to 0.98 | 0.94 to 0.95 | Equal |
| A command reads the shard's prices and copies none; one loop for the slots without a special constraint | 0.94 to 0.96 | 0.91 to 0.92 | 0.91 to 0.93 | Differ; served −0.03 to +0.18 points |
| One row for a home's index, accounts and delivered floors; bookings summed once; no idle test of a waking market; prefetched unsettled ids | 0.94 to 0.99 | 0.92 to 0.93 | 0.94 to 0.96 | Equal |
| A prefetch window of 12 | 0.95 to 0.99 | 0.96 to 0.99 | 0.97 to 0.99 | Equal |
| A window of 5; of 64 (not kept) | 0.99; 1.04 | 1.01; 1.00 | 1.01; 1.01 | Equal |
| Prefetch a feeder's objects directly before each command (not kept) | 1.01 | 1.00 | 1.01 | Equal |
| Cheaper id comparison, ledger posting and wake priority (not kept) | 0.97 to 1.02 | 0.96 to 1.03 | 0.97 to 1.03 | Equal |
| Those, with constant widths and one reference less in the row and order getters (not kept) | 0.98 to 1.02 | 1.00 to 1.03 | 1.01 to 1.02 | Equal |
| **8600fdf6 to 4882c85f**, on new seeds, with the cheaper ticks of that period | **0.73 to 0.76** | **0.69 to 0.73** | **0.67 to 0.72** | Differ; served +0.00 to +0.60 points |

In the last row, 7.1 to 8.2 µs became 5.4 to 6.0 while filling, 4.5 to 4.9 became 3.3 to 3.4 at 50,000/s, and 6.0 to 9.0 became 4.2 to 6.0 in the herd.
Of 4,000 new mixed seeds, one failed, and it fails without these changes too.

**Reading the shard's prices lost a wake-up.** An order refused a price that its feeder had not copied, the price fell again before the tick, and the tick saw no change.
No seed of the suite found it. A command with a limit price therefore still copies the prices first, which the third row does not include. `SiblingPriceTest` has the case.

A server's prefetch windows now span the batches of an entry, because a batch of one of 100 clients has 2 to 9 commands. I expected a large gain, but
the window of 5 shows that it matters only for batches of one or two. On real nodes, decoding is 3% of a command's samples, and the prefetch 22%.

## The compiler

A node compiles about 4,000 methods with C2 in its first three minutes. The core is 46% of that code, no method is above 2%, and 40% is compiled again, mostly after a branch
is taken for the first time. That also explains the cost of filling the book, which runs on profiling code. Each option below shared one core with the node's present options, once:

| Option | C2 CPU | Compilers in the first herd | Warm command |
|---|---|---|---|
| `HeapBaseMinAddress=512m`, so references need no shift (kept) | 1.01 | 1.10 | 0.96 |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, which compile the untaken branches | 0.63 | 0.30 | 1.12 |
| Both limits 1 | 0.92 | 0.66 | 1.01 |
| C2's thresholds times 4; times 16 | 0.92; 0.68 | 0.72; 0.67 | 0.99; 1.09 |
| No unrolling, peeling, unswitching or range check elimination | 0.93 | 0.90 | 1.02 |
| No escape analysis or type speculation | 0.99 | 0.92 | 0.97 |
| Half the inlining limits; the JVM's default limits | 0.71; 2.18 | 0.52; 1.99 | 1.09; 1.03 |

On three real nodes with different options, which shared three cores with the load generator for 90 s, limits of 1 with four times the thresholds cut the compilers from 24.8 to 19.1 CPU s.
The node's total stayed at 74 s, and was 71 s with ten times the thresholds, because profiling code ran longer. No such option was kept. Limits of 0 would trade 12% of the warm engine for a cheaper first herd.

## What stands in the way

The targets of 2 µs, and 3 µs in a herd, are missed.

- A command still runs about 14,000 instructions, and 19,000 in a herd, where a trade takes about 2,000. With 3,000 devices, all in the cache, it takes 2.4 µs against 3.2.
  No layout can therefore reach the target. It needs a matcher and a trade with a third of the steps, since shorter getters gained nothing.
- The prefetch is 26 to 29% of the time, and the traded slots' cache misses 6 to 9%. No other method has more than 8%.
- While the book grows, commands allocate about 250 bytes each, over 80% of it in the growth and compaction of the order tables. That takes about 3% of their time. Young pauses were 10 to 18 ms,
  but the old generation gains 34 bytes a command. Growing by a half instead of a fifth left 25 bytes and took more memory.
  A shard's pool of up to 4 MB of outgrown arrays, in four size classes for each doubling, halved the allocation while filling, from 44 to 24 MB/s. After about 120 s at 50,000/s the heap held 462 MB against 524, with no faster command, so it was not kept.
  Pages of rows would leave none, but add a dependent cache miss to every command, and were not built.

## Wrong guesses

- That one pass could walk a feeder's whole object tree, because its loads are independent between commands. It ran at about 90 ns a
  line. Probably the instructions that wait for a miss fill the processor's scheduler, so only two commands overlap. A flat array of the objects needs
  three instructions per miss, and cut the prefetch by a quarter.
- That grouping commands by feeder would help. An entry has about as many commands as the shard has feeders.
- That removing instructions gains nothing. Removing whole evaluations did; shortening the getters did not.

## Not tried

- One array for all of a shard's feeders, with no object per feeder. It would remove about 35 lines, but a snapshot or a move would no longer copy whole arrays.
- Followers that apply the leader's results instead of deciding again. Replicas would no longer check each other.
