# Split votes

## Problem

`fault-check --seed 56505` ran 92 faults on seven nodes and six busy cores, and **failed** `FAILOVER`. Killed leaders cost 2,085 and 2,214 ms against
a limit of 2,000, and all three elections split their votes. No safety check failed.

`fault-check --faults 20 --seed 56505 --kinds KILL_LEADER` on five cores reproduces it. Both followers suspect a dead leader together, and repeat their pre-vote every 20 to 30 ms.
The tie-break refused a rival once in a term, and a replica that gave way stayed silent for 175 ms. On busy cores a response takes longer than a repeat. The rival's second request was therefore
granted, while the grant for the replica's own request was already on its way.

## Options

The rejected ones were ruled out by argument.

| Option | Verdict |
|---|---|
| Stagger the candidacy by rank and log position | The stagger must exceed the slowest round trip, which was 480 ms here, and every failover to the second rank would pay it |
| Refuse the higher id every time | A lower id whose own requests are lost would block every election |
| A replica that grants a pre-vote withdraws its pending requests | Chosen. Two winners would each have granted before they asked, and after the other asked. It uses no clock |

If two requests cross, both would be withdrawn. With equal logs the lower id therefore refuses while its own request is pending, unless its last one to that rival failed.

A candidate used to give up after a random 140 to 1,050 ms, to retry a split vote early. Elections on busy cores take up to 600 ms, so the lower end is now 350 ms.
Two candidates can still share a term when all three replicas run, and the third then decides. So can a transfer that coincides with an election.

## Results

Twenty kills of that seed on five saturated cores, one run each, one after the other. The second build also had [the test of a transfer's benefit](slow-leader.md).

| Build | Split votes after a kill | Vote timeouts after a kill | Median wait, ms | Worst | Over 2 s |
|---|---|---|---|---|---|
| Before | 8 | 11 | 1,558 | 3,665 | 6 |
| After | 0 | 0 | 1,832 | 3,715 | 8 |

**The split votes are gone, and the waits on five cores are no shorter.** We had taken the visible defect for the whole cause. On six cores, 3 of 16 kills still passed 2 s.

All 92 faults of seed 56505 then passed, in one run on six busy cores at `a0607227`. Its three kills cost 528, 624 and 1,101 ms, and its three slow disks at most 1,234 ms.

A later run of `fault-check --faults 70 --seed 9301 --tls --moves --standby` at `8f7aa2d6` **failed** `FAILOVER`: slow writes cost 4,970 ms. A full test run shared its seven cores by then. Killed leaders cost 404 to 821 ms, and no other check failed.

## What stands in the way

The check kills a leader as soon as the previous victim reports no lag. Its successor is then often that victim, a JVM that has run Raft for a second. The cores have no idle time: a command's
longest wait is 200 to 700 ms without any fault, and the compilers of the nodes and the checker alone take 1.3 cores. The slowest kill on six cores:

| ms after SIGKILL | Step |
|---|---|
| 310 | The kernel has closed the sockets, and the warm follower suspects the leader |
| 700 | The new JVM has sent its two pings, and suspects it too |
| 1,020 | It has won, because its log is one entry longer |
| 1,480 | It has committed its first entry, and leads |
| 2,100 to 2,600 | Its first decisions arrive, directly and then through relays |

No step waits for a timer. Each runs for the first time, in the interpreter, on a fraction of a core. Running a leader's code before a node reports ready would remove that, and lengthen every restart. It was not built.

A second wrong guess was that restarted nodes share the checker's scheduling group while the others have their own. All nodes of the check share it.
