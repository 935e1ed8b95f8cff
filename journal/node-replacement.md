# Replacing and adding nodes

## Problem

Membership was fixed at creation. A dead node left its cell one failure from stopping, and the rejoin gate makes even a
clean restart count as that failure. The time until a third replica exists is therefore the time at risk.

## Who detects a dead node

| Option | Idle cost | Verdict |
|---|---|---|
| The control leader polls every node each 2 s | 1,000 messages a second at 1,000 nodes. At 250 µs each, an estimated quarter of a core that also trades | Not built |
| A shard's leader uses its Raft heartbeats | None | Chosen |

The second option also settles partitions and mass restarts without a rule of their own. Only a node with a majority leads,
and no leader exists until the gate has opened. A wrong verdict costs a copy and no data, because joint consensus adds the
spare only after it has caught up. That is why the delay is as short as 30 s.

## State

The assignment lists every node that runs a replica, and marks those that are retiring. Routing, clients and control
proposals therefore needed no change, even when the retiring node leads. Any leader compares the assignment with its Raft
membership and closes the gap, so there is no workflow to resume after a crash.

A first design deleted a replica as soon as the latest control state did not assign it. A forced recovery of the control
shard can lose an assignment, and a current member would then delete its data. Deletion now needs the word of the
shard's own leader.

## Measured

One run with 8,000 devices and a fleet, on seven processes with TLS on one busy 32-core machine. After SIGKILL of a node,
the replacement began at 31.2 s, and the spare was given its last leadership at 34.2 s. The same run added a cell,
rebalanced, took a backup, drained a node and restarted one with a renewed certificate. The audit was clean, and the replay
held all 27,604 schedule changes that the fleet had received. The copy of a large shard has not been timed.

## New cells

Listing new shards at once would block every call that asks all shards until their nodes start. They would also run with
default parameters. New shards are therefore `forming`: their nodes may format them, their leader logs the parameters, and
only then do clients see them.

## Unique device ids

| Option | Verdict |
|---|---|
| Check, then enrol, in the HTTP gateway | The earlier code. gRPC callers bypassed it, and two concurrent calls both passed |
| An index in the control shard | Every node caches that state, and the memory budget has no room for 4 million ids |
| A lock on the control leader | After a failover, an enrolment under the old lock can still commit |
| Reserve on the shard's leader, then ask the other leaders | Chosen. The reservation and the entry share a Raft term |

An enrolment needs a leader on every shard. The initial load skips the check, because the scenario's device list is
validated as a whole.
