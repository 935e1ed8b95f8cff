# Handing a market to another shard

## Problem

Placement was fixed at load time, by device count. It could not react to traffic, and the shards of new nodes stayed empty.
The engine could already encode a market and decode it elsewhere. The hard parts lay outside it: a device's events are a
chain of byte positions in one shard's history, closed slots are settled into that history, and clients keep one queue and
one cursor per shard.

Only the chosen design was built and measured. The alternatives below were rejected by reasoning.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Who drives? | The command line: a market stays frozen if it dies. The control leader: all bytes cross a third node | The source's leader, with no state of its own. The control shard issues the id and admits one move per shard, so one number per shard fences stale steps |
| Old events | Leave them on the source: a repeat then depends on every former owner. Copy them during the pause: it grows with the market's age | Copy them through the destination's log while the market trades, and only the tail during the pause |
| Finding them | Walk each device's chain: random reads, and a cursor per device | One sequential scan, whose position is also the compare-and-set that makes a delivery idempotent |
| Settlement | Let the postings follow the ledger: a reader of all shards sees a moving feeder twice or never, as does a replay of a cluster stopped in mid-move | A posting stays with the shard that made it, through opposite adjustments on the two shards |
| Devices in transit | Store their ids on the source | A frozen shard gives a retryable answer for every id that it lacks. A truly unknown id waits for the pause |
| Event order at a subscriber | Reorder by device in the client: state for 4 million devices | A record in both histories, at which the destination's stream waits for the source's |

Each shard's settlement still covers exactly its own events, so `replay` only had to learn the two new record kinds.

## Wrong guesses

- That the destination could import first and relink the devices' chains afterwards. An import closes the slots that ended
  in transit, which can emit events, and these would link to positions in the source's file. The import now has two phases:
  decode, check and relink, then commit. The first phase also gave a safe way to reject a market.
- That a shard settles slots in order. A market can arrive with a slot that the destination closed earlier, or, from a
  faster clock, with closed slots that the destination considers open. Hence the `late` flag and the source's settlement
  watermark in the package.
- That rerouting a command on `unknown_device` was enough. With several commands of a device in flight, a new one goes to
  the new shard before the old ones return, and meets a gap. The client now takes all unanswered commands of a moved feeder
  out of the old queue when it adopts a table.
- That the nth tick issues quote version n, as the audit assumed. Versions continue above the source's.

## Results

With 200,000 devices at 10,000 commands/s, the slowest answer for a moved feeder was 108 to 215 ms when it moved alone and
197 to 401 ms in a move of 32, against 46 to 187 ms with no move. Bystanders on the destination waited up to 259 ms in
the large moves. The limits of 32 markets and 16,000 devices per move were set beforehand and not tuned, like the planner's
weight of 100 devices per event per second. The conditions are in [operation-times.md](operation-times.md#the-pause-of-a-move).

Two `fleet` runs of `evening-peak` (20,000 devices, seed 51, 105,321 commands) used six node processes at clock speed 900.
Random moves and rebalances ran throughout, and a random node got SIGKILL about every 15 s.

| Run | Moves | Kills | `audit` violations | `replay` | Independent checker, grace of 5 real s | The same, default grace |
|---|---|---|---|---|---|---|
| One fleet | 56 | 5 | 0 | Same rows | 0 violations | 17 |
| Two partitions | 43 | 5 | 0 | Same rows | 0 violations | 24 |

The default grace is 5 s of market time, which is 6 ms at this speed. All its findings were fills after the scenario's time
for a cancel. The longest lags from a row to its decision were 1.6 and 2.6 real seconds.

Three planted faults each failed a test: no wait at the move record, no relinking, and no settlement watermark.

On the server, a decided command runs no new code, and an entry makes one more lookup in a map that is normally empty. The
client adds a version check and an emptiness check per command. Throughput was not compared before and after. An audit
whose log retention starts after a move is implemented, but has no test.
