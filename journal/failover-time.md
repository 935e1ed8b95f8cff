# Failovers that took more than 2 s

## Problem

A killed leader was replaced in 1.3 s, but `fault-check` showed 2.2 to 4.7 s for a one-way partition or a pause, 9 s for a
stalled disk, and 10.5 s while markets moved. For each slow fault, the nodes' logs were merged with the clients' record. A log
line at the start of leadership, as distinct from the election, exposed half of the causes.

All runs were on eight cores shared with other work, at a load average of 40 to 120. The fixes were measured in three groups,
not one by one.

## Causes

| Group | Cause | Fix |
|---|---|---|
| 1 | A leader that received nothing sent heartbeats until it stepped down. Only then did its followers' timeout start | `PeerLink` holds requests to a peer that has been silent for 200 ms, and pings it |
| 1 | By the library's source, a leader that resumed from a pause sent one heartbeat and then stepped down for lack of responses | It steps down after two timeouts. Reads use no lease, and `PeerLink` makes the step-down irrelevant to the followers |
| 1 | By the same source, a refused candidate restarted the timer of the replica that refused it | That replica campaigns after 200 ms |
| 1 | The lower node id won a pre-vote tie even with the shorter log, which cost 0.3 s | The more complete log wins |
| 1 | A frozen market waited 3 or 5 s for each request to a silent node | `LeaderRequester` asks the replicas independently |
| 1 | It waited up to 4 s for every node to learn the new route, and for an fsync of the cached route | The move continues at the commit. A node whose long poll is silent fetches the change from its proposer. The fsync gets 250 ms |
| 2 | The surviving follower was in a loop of snapshot installs, so the new leader committed nothing for 2.2 to 3.5 s. Its status was healthy | The leader postpones snapshots for a follower that is catching up, and the follower reports its lag |
| 2 | A restarted replica could win before it had applied its log | It asks a peer with less than half its backlog to campaign |
| 3 | On a stalled disk, one group's vote write holds the library's lock. A status request then blocked an event loop, and a transfer's timeout the shared heartbeat threads | The status takes no lock, and groups share no timer thread |

Seed 204, three nodes, `--moves`, seven faults of each kind. Median and worst wait, in seconds:

| Fault | After group 1 | After group 2 | After group 3 |
|---|---|---|---|
| `kill_leader` | 1.50, 4.02 | 1.16, 1.27 | 1.17, 1.23 |
| `pause_leader` | 1.45, 3.14 | 1.20, 1.28 | 1.20, 1.62 |
| `pause_leader_briefly` | 1.37, 2.02 | 1.00, 1.24 | 1.11, 1.26 |
| `isolate_leader` | 1.49, 3.67 | 1.18, 1.57 | 1.21, 1.35 |
| `block_leader_output` | 1.37, 1.58 | 1.17, 1.36 | 1.16, 1.20 |
| `block_leader_input` | 1.75, 5.80 | 1.38, 1.46 | 1.37, 1.59 |
| `stalled_disk` | 1.16, 12.12 | 3.23, 3.74 | 0.26, 1.77 |

The first column had twice the load average of the others, and its 12.12 s includes 7 s of backlog from the nodes' cold start.
Since group 2, the check also starts the next fault only when no follower reports a lag.

## Restarts on saturated nodes

Repeated power loss on saturated one-core machines had caused a 90 s wait. To reproduce it, three nodes were pinned to one core,
which other work also used, under `bench --devices 100000 --rate 2000`. One node got SIGKILL, a second 50 s later, and all three
50 s after that. In the three runs whose logs were read for it, the single kills each had a new leader within 3 s. After the
full restart the nodes served in 22 to 27 s, and the rest of the wait was nine replicas applying their logs.

| Snapshot trigger, one run each | Worst wait, s |
|---|---|
| Bytes and entries only | 246 |
| Also 5 s of elapsed apply time, and at least ten times a snapshot's | 177 |
| CPU time instead, on followers only. A defect left their apply time uncounted | 271 |
| The same, counted: the present rule | 223 |
| The same, with snapshots and followers at low thread priority, as deployed | Over 300; 146,459 commands timed out |

No run had a violation. The other load varied too much to rank the rules. A core that is saturated by applying entries needs
about as long to apply them again, and snapshots that may cost a tenth of that time came 70 to 130 s apart. At low priority no
replica finished a second one. [Catching up](catching-up.md) has the cause and the fix.

## Rejected, by argument

| Option | Reason |
|---|---|
| A step-down notice, or `TimeoutNow`, from the one-way leader | It comes after a whole timeout, and the leader cannot know which follower has the longer log |
| Failing requests to a silent peer instead of holding them | The library then pauses that follower for 200 ms, after every long garbage collection too |
| A shorter election timeout | Saturated one-core nodes would elect needlessly |

## Wrong guesses

- That the slow failovers with moves were all caused by the move's own timeouts. Moves mostly write large entries, and so
  cause frequent snapshots.
- That the 90 s wait came from a loss before the previous replica could vote again. Here it came from replay.
- That `getLastAppliedLogIndex` is a plain read. It takes the lock, so group 2 itself caused the blocked event loop.
