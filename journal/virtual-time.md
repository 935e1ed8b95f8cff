# Virtual time

## Problem

`simulate` must run 4 million devices and 20 million commands in five minutes on eight cores, which is 120 µs of CPU per
command, and write the same bytes on any number of threads.

The first driver ticked every 250 ms of market time and skipped idle ticks. On `evening-peak` at 1/200 of that size it had
not finished after 200 s. A profile put 92% of the time in `MarketShard.tick`.

**Wrong guess:** that skipping idle ticks would be enough. With 119,000 commands in 20 hours, and several rounds of summaries
and signals after each one, a shard is rarely idle in the evening. The cost followed the number of rounds.

## Options

| Option | Result |
|---|---|
| A tick every 250 ms | The reference: speed 1 below |
| Longer ticks on one clock | Not built. Beyond 1 s, quotes expire between ticks and commands can no longer fill |
| Market time X times as fast as monotonic time | Chosen. A cluster already does this with `--clock-speed`, so the markets need no change |

A derating must be effective within 5 s of market time, which one tick at speed 120 exceeds. The clock therefore runs at
speed 1 for ten seconds after each supply publication or limit event.

Share of buy and sell energy served, and wall time, with `--audit --no-comparison`, on the engine of commit ce437fc. Each
cell is one run on a shared 32-core machine under other load, so the times are only a rough guide.

| Scenario, scale, seed | Speed 1 | 4 | 20 | 40 | 120 |
|---|---|---|---|---|---|
| `evening-peak`, 0.005, 1 | 91.39%, 239 s | 91.39%, 132 s | 91.40%, 41 s | 91.38%, 33 s | 91.36%, 21 s |
| `scarce-fortnight`, 0.0005, 3 | | 82.68%, 240 s | | 82.65%, 85 s | 82.60%, 58 s |
| `wind-drop`, 0.001, 3 | | 90.95%, 55 s | | 90.95%, 32 s | 90.94%, 29 s |
| `export-congestion`, 0.001, 3 | | 92.04%, 35 s | | 92.04%, 23 s | 92.04%, 22 s |

No run had a violation. The default is 120, which loses at most 0.08 points. It is also the maximum, because it leaves four
rounds in the two-minute gate, and the allocation study lost five points with one.

At speed 120 ticks were still 84% of the profile: serving queues 31%, rebuilding curves 31%, passing summaries and signals 10%.

## Determinism and parallelism

- One shard per supply point needs no synchronization, because trees share no market. A scenario with one supply point
  therefore uses one core. Splitting a tree would need a barrier at every tick, and was not tried.
- Shards run ahead of each other freely, with at most 256 batches of 4,096 rows in flight. Fills are sorted on disk afterwards.
- Statistics are integer sums, so their order does not matter. Ratios are printed from `BigDecimal`, never from a `double`.
- Node flows are summed in joules. Each change rounds its energy to whole Wh, so a sum of Wh could put a full node over its limit.

## Full size

The first two attempts ran on a machine with a load average near 100 and were stopped.

| Engine | CPU used | Market time covered |
|---|---|---|
| ce437fc | 987 s | 20 to 30% |
| 004b6b7 | 1,412 s | 30 to 40% |

The budget is 2,400 s of CPU. The first attempt's profile: ticks 73% (serving queues 27%, curves 17%, summaries and signals
14%), commands 11%, the reading thread 12%. The full network with only 10,000 devices took 191 s of CPU, so that much is the
cost of the markets alone; its report was 72 kB.

The first complete run (seed 4) came after the changes in [parent-clearing.md](parent-clearing.md). Pinned to 8 cores of a
machine with a load average near 40, it took 409 s and 1,881 s of CPU, so only 4.6 cores were busy on average. Near the
end, three of the 12 shards were still running; they have 178,000 to 536,000 devices each. Its profile: feeders' curves 34%,
commands 12%, parents 12%, serving queues 8%, reviews 6%, and the serial merge of fills 1.3% (25 s). About 50 s passed
outside the timeline.

At scale 0.025, all four files were byte-identical between JDK 17 with two busy threads and JDK 25 with one.

## Keeping the cores busy

The largest of the 12 shards has 13% of the devices, so on 8 cores it must run all the time. It did not: a finished task
went to the back of one queue, and a batch of 4,096 rows covered hours of the night.

`simulate --no-comparison` on `evening-peak`, scale 0.25, seed 21 (6 shards), on 4 cores of an AMD EPYC VM with JDK 17 and
`-Xmx5g`. Old and new ran alternately, on the engine of 3de8840, and wrote the same summary.

| Version | Wall time, s | CPU time, s | Cores busy |
|---|---|---|---|
| 3de8840 | 115, 115, 112 | 381, 401, 392 | 3.4 |
| Oldest task first, tasks of at most five market minutes, orders checked during the enrolment, fills formatted in parallel | 92, 104, 93 | 355, 402, 357 | 3.85 |
| And the parallel collector with transparent huge pages (0423362) | 84, 94, 88 | 323, 360, 335 | 3.8 |

The four changes of the second row were not timed one by one. By the progress lines, the timeline gained about 17 s, the
start about 1 s and the result files about 2 s.

**Wrong guess:** that the serial merge of fills cost 70 s at full size. That assumed 200 million rows; this run has about
7 million, in 0.9 GB.

`orders.csv` is still read twice, so that a malformed last row is refused before the run and not after it. In a profile at
scale 0.025, both passes together take 3%, the markets 84% and the statistics 5%.

At full size, on d9a25a1 with its faster markets, two runs took 380 and 285 s, with 1,619 and 1,577 s of CPU. Other work took 45%
and 22% of their 8 cores. No run had the cores to itself.
