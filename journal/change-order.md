# The order of operator changes

## Problem

An independent check reversed an acknowledged derating in two ways. A node that was partitioned from the leader answered 503
for a 100 kW limit, but its request stayed in a TCP buffer and executed after the heal, over a later 3 kW limit. And a
forwarding node that was stopped while the leader died retried a call that had already executed: 100, 3, 100. Operations had no
id and no order. They were called idempotent, which holds only when nothing executes between two attempts.

HTTP clients of the release send no id, so the node must supply it.

## Options

None of the rejected ones was built; each fails on a case that can be written down.

| Option | Why not |
|---|---|
| An id and a table of executed ids | Stops the repeat, but not a first execution that arrives late |
| A deadline in each request | Needs agreed clocks, and a call can still be overtaken inside its 10 s |
| Compare-and-set on a version per market | Of two concurrent calls it refuses whichever commits second, which can be the later derating. Concurrent supply for different slots would conflict too |
| Order by market time alone | A simulated clock stands still during a load, and a derating would depend on the clocks |
| **A ticket from the shard before the change is sent** | Kept |

## Design

A change is sent only after its ticket has been committed. If the caller has had any answer, even a timeout, every copy still
in flight has an older ticket than any change that begins afterwards. No clock is involved. The shard records what each change
overwrote (kind, market, range of times or device hashes), and refuses an older ticket only where they overlap. The ticket is
also the id that answers a repeat.

Three cases remained, and each needed more:

1. The call waits for its ticket, behind a partition, while a later one completes. Both calls are open, so either order is
   linearizable, but an operator would not accept the reversal. The request for a ticket therefore states its age, and the ticket has a
   start in market time. I first used a lower bound of that time. It refuses a legitimate change that follows another across a
   failover. An upper bound never does. Its error is the delay of the request, so a ticket that took over 250 ms is requested again.
2. The request waits in the socket of a stopped process, where it has no age. `StallDetector` dates whatever is read just after
   a stall to the stall's start. The price is a possible 409 for a fresh call in the next 200 ms.
3. The caller has closed its connection before the node had a ticket. The node checks that between ticket and change.

## Cost

One more log entry for each call. A shard keeps 16,384 records and subjects, and refuses a ticket older than those.

## Pause

A pause was a flag in each node's memory, and `resume` cleared it only on the nodes that it could reach. Putting the flag in the
control state would have made a pause survive the restart of an upgrade, which the documented steps rely on to end it. The
control state counts resumes instead, and a node's pause holds only for the count at which it began. That also fences a delayed
pause request.

## Cursors

After a restore the history reuses the lost offsets. A separate epoch field would protect only clients that learn to send it,
so the epoch is in the high bits of each position. A cursor from before the backup stays valid, and one in the lost range is
refused. For two restores of one backup, see [bug-15-forced-recovery.md](bug-15-forced-recovery.md).
