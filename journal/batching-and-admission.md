# Batching and admission

## Problem

A log entry costs messages (about 250 µs each) and fsyncs (about 1 ms each) whatever its size, so entries must be large
under load. But a tick that waits behind large entries lets quotes age, and a single command on an idle shard should not
wait for a batch.

## Choice

- The interval between entries is `20 ms × rate / (rate + 150/s)`. The constant was first 3,000/s, as in the model runs below.
  The 20 ms later became [20 to 40 ms](order-path.md#entries).
- Entries are sized by measured apply time, not by count: 40 ms each and 120 ms in flight. A fixed count would be wrong
  for either cold or compiled code.
- Each token has a queue, served by start-time fair queueing. A queue per stream would let a client raise its share by
  opening streams. The fixed rate limits lie above the design's herd, because a lower one would refuse a herd that the shard can serve.
- A batch's outcome is a range of history positions, plus the few commands without a decision. Another thread reads the
  range back from the page cache. Live delivery, catch-up and slow readers thus share one path.

`SequencerTest` drives the real sequencer on virtual time, against a model log that applies 50,000 commands a second.
These figures are from that model:

| Load | Entries a second | Worst latency | Oldest quote | Refused batches |
|---|---|---|---|---|
| 4,000/s, then 40,000/s for 10 s | 56 | 36 ms | | 0 |
| 500,000/s for 10 s from one token | | 4,757 ms; 123 ms for another token | 363 ms | 85%, none of the other token's |

## Wrong guess: that a tick is cheap

Ticks first had absolute priority every 250 ms. A benchmark with 333,000 devices per shard, on a heavily loaded machine,
logged entries that took 500 to 790 ms outside their commands, and had a p99 of 4.8 s. In a profile of a smaller run's
audit, ticks were 78% of the samples and commands 10%. Ticks that outlast their interval fill the pipeline. The model,
with 300 ms ticks and 4,000 commands a second:

| Tick interval | Worst latency | Oldest quote |
|---|---|---|
| Always 250 ms | No command decided in 20 s | 5,100 ms |
| At least 1.5 times the cheaper of the last two ticks: chosen | 305 ms | 753 ms |

This bounds the damage. It does not make ticks cheaper, and the benchmark was not repeated with it.

## Wrong guess: that a few hundred commands a second need no batching

On 99 one-core machines at 40,000 commands/s, a shard gets 400 a second. The interval was then 2 ms, and the client sent single
commands. A node made 656 fsyncs and 20,000 context switches a second, and 69% of its profile was sockets, Raft, the log and
thread wake-ups. The leader now reaches half its interval at 150 inputs/s, and the client waits 4 ms per command, not 1 ms.
The two changes were measured only together.

| | Before | After |
|---|---|---|
| p99 in ms on four cells of 100,000 devices at 1,200/s, each on its own machines, two in each order | 80, 340, 528, 242 | 60, 119, 354, 175 |
| p50 in ms, the same runs | 13, 17, 28, 48 | 22, 26, 28, 31 |
| 99 machines, one run each: fsyncs a second on one node | 656 | 202 |
| CPU of the median node | About 86% | About 51% |
| p99 of the median second at 40,000/s | 154 ms | 66 ms |
| Worst second's p99 in a herd of 400,000/s | 9,568 ms | 1,581 ms |

The cost is up to 9 ms of median latency on a fast machine. A caller that waits for each answer also gets fewer per second.

A maximum interval of 40 ms was tried with 4,000 devices at 5,000/s. The machines differed more than the settings, so 20 ms stays.

| p99 in ms, three cells each | 20 ms | 40 ms |
|---|---|---|
| Default compiler options | 141, 106, 197 | 209, 190, 209 |
| Limited compiler | 59, 226, 127 | 59, 66, 51 |
| The same, repeated on other machines | 125, 151, 101 | 119, 200, 45 |

## Cost per command

One thread, 32 devices, 1,024 amendments per entry, three alternating runs on a loaded AMD EPYC machine, JDK 17:

| Path | ns per command |
|---|---|
| The markets alone | 696, 1,080, 759 |
| With decoding, event encoding, checksums and the state hash | 1,536, 1,753, 1,502 |
| With the write to the history file too | 1,502, 1,458, 1,846 |

Applying an entry adds about 0.75 µs per command. The file write is lost in the noise.
