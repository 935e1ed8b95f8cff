# Followers that store the leader's results

**Built, measured and not kept.** It is commit `99d0d1ef`, on the branch `work/stored-results`; [the result](#checkpoints-from-the-snapshot-encoding) is at the end.
The sections before it are the first design, from the code at `d928d34f`, and the profile that bounds its gain.

## Problem

A command is decided on two replicas, and on a third while a node has [spare CPU](standby-replica.md). A follower that stored the leader's results
would replace `2E` by `E` in the [capacity model](data-plane-study.md).

## What a follower spends

`bench --tls --devices 1000000 --clients 20 --rate 10000 --seed 4107`, on three pinned one-core nodes of a busy 32-core virtual machine. One run:
40 s of async-profiler after a 60 s warm-up. Figures are ms per second, as the mean of the nodes, whose total was 760. Each node leads one shard. Its followers
did about 1.5 shards' work, because a standby executed for part of the time. The columns are the two apply threads, so a follower that had a leader's priority counts as a leader.

| Work | Leader | Followers | A follower that stores results |
|---|---|---|---|
| Ticks | 88.3 | 143.8 | None |
| Deciding commands, with prefetching | 39.8 | 60.1 | None |
| Price rounds after commands | 21.8 | 32.4 | None |
| Messages between markets | 15.8 | 24.7 | None |
| The memory estimate, [since reduced](node-memory.md#the-cost-of-the-estimate) | 8.1 | 10.6 | None: it takes the leader's |
| Encoding events and hashing | 2.9 | 4.8 | None |
| Decoding commands | 1.4 | 1.7 | None |
| Writing history | 0.8 | 1.6 | The same |
| `DecisionIndex` | 0.5 | 0.8 | The same |
| Publishing, parsing entries and other | 10.0 | 2.3 | The same |
| **Total** | 189 | 283 | 5, and the cost of the results |

**The gain is at most 278 of 760, or 37% of a node.** With only two executing replicas it is about 180. Three quarters of it are ticks, price rounds and messages, so
most of it goes away when those follow change. What grows with the rate is about 13 µs for each command and replica here.

## Design

The log stays as it is: inputs commit first, and the leader executes them afterwards. No answer depends on a result's delivery, so durability and replay do not change.

1. **Results.** After an entry, the leader sends `(index, term, history records, changed state, running hash)` on `ChannelType.SHARD`. `EntryOutcome` already has the
   records, at 85 bytes for each event. A follower appends them with `History.append`, which checks the position, and `DecisionIndex.addRecords`.
2. **State.** Events do not determine the state: links, allowances, curves and tick schedules emit none. There are three ways to keep it.

   | Option | Cost | Failover |
   |---|---|---|
   | No state: copy snapshots, as the standby does | A snapshot on the leader, which encodes all markets in one pause | Copy and load a snapshot, 2 to 3 s here, and replay up to 30 s of entries, about 6 s. It misses the 1 s that a lost machine costs today |
   | Whole markets, by `MarketShard.encodeMarket`, in turn | One snapshot's encoding for each cycle | Markets have different indexes, and exchange messages within an entry, so no consistent state can be replayed from them |
   | **Changed rows** of the order, fill and device tables, and a market's small state whole | A dirty bit in every write of the engine, and a decoder that updates the indexes | Execute only the entries after the last result |

   Only the last keeps failover. It is a second way to write the engine's state, which every later field must follow. Ticks must first follow change, or nearly every row is dirty.
3. **A gap.** Results are not logged. A follower that misses one, or is elected, executes from its last applied index. `DeferredApply` already reads such entries back from the log.
   A result counts only if the follower's committed entry at that index has its term.
4. **Divergence.** A follower that stores results repeats the leader's faults, and its hash proves nothing. It must report as an unverified copy, as
   `DivergenceDetector.recordCopiedState` does, so that it never outvotes a replica that executed. With spare CPU it executes instead. `StandbyPolicy` would choose
   among three modes, so ordinary load keeps three independent executions, and only overload has one.

## Expected result

Sending 85 bytes and a few rows twice, under TLS, should cost the leader about 0.5 µs for each command, and the study measured 0.35 µs for storing. With the model's
`F` = 0.22 and `c` = 1.9 µs, `(1 − F) / (2E + c)` becomes `(1 − F) / (E + c + 1.2 µs)`. These figures are computed, not run.

| `E`, µs | Deciding again, commands/s per core | Storing results | Ratio |
|---|---|---|---|
| 13 | 28,000 | 48,000 | 1.7 |
| 6 | 56,000 | 86,000 | 1.5 |
| 3 | 99,000 | 128,000 | 1.3 |
| 1.2 | 181,000 | 181,000 | 1.0 |

A faster engine gives the same capacity with no second path, and keeps the check on the leader. Build this only if `E` stays above about 6 µs at saturation.

## Checkpoints from the snapshot encoding

The first design needs a second way to write the engine's state. This one needs none, and changes about 40 lines of the engine.

- The leader keeps an **image** of its snapshot's chunks, split at the edges of their arrays. After 400 ms of execution, 100 entries or 2 s, it encodes all markets, compares them with the image, and queues
  the changed bytes with the entries' history records. The follower downloads them in pieces of 512 KiB, and patches its own image.
- No whole state is sent. The follower executes up to the first checkpoint, encodes its own image and compares checksums.
- The follower writes its snapshots from the image. To lead or to execute again it decodes the image, and applies the entries after it.
- It starts once its backlog would take the leader's priority on a node above 90% CPU, and stops when execution would have fitted for 10 s.

### What a checkpoint costs

One shard of `bench --devices 1000000 --seed 9101`, replayed from its log with a checkpoint every 2 s, at `8600fdf6`. Each row is one checkpoint.

| Commands | Execution, ms | State, MB | Outside the arrays, MB | Changed 64-byte lines, MB | Encoding, ms | Decoding, ms |
|---|---|---|---|---|---|---|
| 25,651 | 367 | 169 | 7.7 | 19 | 51 | 229 |
| 46,419 | 579 | 173 | 8.5 | 25 | 68 | 217 |
| 99,899 | 900 | 176 | 9.1 | 38 | 84 | 221 |

**Wrong guess:** that copying the arrays would be the cost. Without that copy the encoding still took 37 to 65 ms, for varints and for compacting the packed tables. Dirty bits in `Table` would therefore not remove the pause.
A checkpoint must be consistent, because markets exchange messages inside an entry, and one entry under load touches about half of them. So copy-on-write cannot spread it either.

### Capacity

`bench --tls --devices 1000000 --clients 100 --rate 30000,45000,60000,90000 --duration-seconds 60 --warm-up-seconds 15`, with `-Xmx3g` and a profiler on three pinned one-core nodes. `gridmarket.results.minCpuPercent` was 100 or 90, so
each pair differs in nothing else. The host's load average was 47 to 72 on 32 cores. **These are two pairs, not three,** on two engines. No run had a violation.

| Engine, seed | Followers | p99 at 30,000/s, ms | 45,000 | 60,000 | 90,000 | Node CPU at 45,000 | At 90,000 | Full collections |
|---|---|---|---|---|---|---|---|---|
| `fcd9ebd2`, 9102 | Execute | 245 | 885 | 21,103 | 15,532 | 99 to 100% | 96 to 100% | 0 |
| | Store | 1,475 | 365 | 471 | 4,751 | 76 to 93% | 91 to 99% | 3 |
| `ca405a9d`, 9104 | **Execute** | 90 | 75 | 109 | 864 | 85 to 90% | 96 to 100% | 0 |
| | Store | 199 | 606 | 770 | 1,614 | 73 to 76% | 80 to 86% | 3 |

At 45,000/s the first pair's profiles gave these shares of a core.

| Followers | Execution | Checkpoints | Event loop | Sum |
|---|---|---|---|---|
| Execute | 61.0% | | 16.9% | 77.9% |
| Store | 32.7% | 10.6% | 23.2% | 66.5% |

Checkpoints and their transfer take back 60% of what the follower saves. The interval cannot grow, because it is the failover's replay.
The mode began while the book was filled, and did not end. **No step with stored results met 100 ms.** The two images add a state each to the heap, and each node had a full collection of 325 to 425 ms.

A first run decided only 28,000 commands/s. A follower that stores results seemed much faster than its leader, so leaderships moved every few seconds, and each move decoded an image.
Counting stored entries at the leader's cost did not prevent that. The branch therefore never transfers to such a follower, so it does not replace a slow leader under load.

### Failover and divergence

A node was killed 4 s into a herd of 100,000 commands/s (`tools/measure_failover.py kill`, `--herd-kind rate`, seeds 9106 and 9107, the second engine). Two nodes cannot carry that herd, so commands then queue in both designs.

| Followers | From the kill until the shard has a leader, s | Longest wait of a command, s | A leader whose state is wrong |
|---|---|---|---|
| Execute | 2.2, 7.8 | 11.8, 11.5 | It stops at the next hashes, and is outvoted |
| Store | 8.1, 4.4 | 14.9, 13.0 | The follower copies the fault and the events that it caused, and can then lead with them (`StoredResultsTest`) |

**Both miss 2 s.** Decoding the image took about 2 s on the saturated core, with a full collection. A build shared the cores in the first run, and the second run with executing followers had `MaxTenuringThreshold=2`.

`fault-check --nodes 4 --faults 14 --seed 9105` passed with the mode forced on. Followers began to store results 41 times, and decoded an image 21 times.

### Decision

Followers keep executing. Storing results raises the rate at which a cell saturates, which matters less with each gain of the engine. It lowers the rate that meets 100 ms, and gives up the check on the leader
when the load is highest. It would be worth another attempt only with a state whose consistent copy takes under about 20 ms.
