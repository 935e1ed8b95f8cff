# Slow price rounds queued for seconds

- **Found by:** The hot-spot scenario, in which a query got 503 before the first kill.
- **Cause:** Only commands were admitted by their apply time. Up to 16 entries of ticks and messages could be in flight, and 16 MiB of messages behind
  them. On saturated cores each took up to a second, so reads passed their timeout of 5 s.
- **Wrong guess:** That the supply slices caused it, which had doubled the time of `simulate`. They were about a tenth of a node's CPU at the peak.
- **Fix:** While a price round takes over 125 ms, one tick and one entry of messages are in flight. A queued message replaces its link's earlier one.
- **Test:** `MessageQueueTest`, and `SequencerTest.keepsTheBacklogShortWhileMessagesArriveFasterThanTheyApply`, whose backlog is 5.7 s without the limit.
- **Cost:** A saturated shard ticks less often.

The cluster without kills, over its first two evenings, once each on seven cores of a busy machine:

| | `409ca6ed` | With this fix and [those for a herd](bug-60-herd-recovery.md) |
|---|---|---|
| Reads that timed out | 1,701 | 0 |
| Entries that took a replica over 500 ms | 145 | 52 |
| Leaderships | 24 | 15 |
