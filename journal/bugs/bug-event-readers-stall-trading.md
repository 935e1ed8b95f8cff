# Lagging event readers stalled other tokens' trading

- **Found by** an independent test of overloads: 60 subscriptions, each 4 million events behind, at the peak.
- **Symptom.** Quotes were up to 2.9 s old, and other tokens' commands took up to 10.5 s.
- **Cause.** Each subscription scans the history by itself, on four threads that outranked the leader's apply thread. Order scans, billing, queries, a backup's reads and the HTTP workers did too.
- **Fix.** All of those have [the apply threads' priority](../thread-priorities.md). Streams that are over 4 MiB behind share one thread for each core, so they also leave the other streams' threads free.
- **Result.** In one run on a shared machine, the oldest quote was 512 ms old, and the longest command took 309 ms.
- **Tests.** `EventCatchUpTest` and `ThreadPriorityTest`.
- **Cost.** A stream that is far behind also gets its decisions through that thread. While it is busy, other tokens' p99 was about 200 ms.
