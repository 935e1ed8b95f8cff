# Followers that store the leader's results

**Not built.** This is the design, from the code at `d928d34f`, and the profile that bounds its gain.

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
