# An overloaded cell repeated its elections without end

- **Found by** a restart test of release 0.2.0, and again with three nodes on one core, before any fault.
- **Cause.** Raft's messages wait for each node's event loop, and its timeouts were fixed. Once a turn of the loops took a few hundred milliseconds, followers suspected healthy leaders,
  leaders stepped down, and votes timed out. Each election made the clients repeat their batches, which kept the loops late.
- **Fix.** `EventLoopDelay` adds eight times the loop's median delay, beyond 20 ms, to the timeouts of followers, leaders, candidates and requests. It adds at most 5 s, and halves every 3 s.
  A punctual follower still suspects after 700 ms, and a closed connection counts at once.
- **Test.** `OverloadedCellTest`. Without the fix it reached term 34 in a minute, and timed out.
- **Cost.** A leader that falls silent in an overloaded cell is replaced up to 5 s later.

Three nodes shared one core of a busy machine, with 30,000 devices and 6,000 commands/s offered for 30 s. One run each. The counts include the start, which takes four elections and the returns to the preferred leaders.

| Build | Leader starts | Step-downs | Decided each second | Oldest quote, s | Filling the book, s |
|---|---|---|---|---|---|
| `adb5f1cb` | 28 | 28 | 1,709 | 14.8 | 20 |
| Before this fix | 14 | 8 | 4,759 | 2.7 | 17 |
| After | 7 | 0 | 5,663 | 2.4 | 33 |

So the newer transfer rules and priorities had not caused it. The slower fill was not traced. A restart of that cell under load was not measured.

## The cost breaks a promise

The manual promises an election after 700 ms of silence, so this is an open bug. `EventLoopDelayTest.lateLoopThatHasReadAllMessagesExtendsNoElectionTimeout` is an expected failure.
In `OverloadedCellTest` a healthy leader is silent for longer than the timeout, because its heartbeats wait for its event loop. No rule of the follower can therefore keep both. These options were weighed, and none was built:

| Option | Verdict |
|---|---|
| Count only the time in which the follower's loop has read messages | Its leader is as late, so the elections return |
| The leader announces its own delay | Helps only beside a punctual leader, and the whole cell is usually late |
| Heartbeats on their own thread and connection | Would restore it for a pause or a partition. It needs a second TLS connection to each peer, and more packets on nodes that are short of exactly those. A leader whose main loop hangs would still need the longer timeout |
