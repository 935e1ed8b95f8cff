# Backlogs: what a leader may admit

## Problem

With a million devices on three one-core nodes, one herd or restart left the followers 4,000 to 6,500 entries behind for good, while status said `ok`.
The next restart then left a shard without a leader for 17 to 61 s. There were four causes.

| Cause | Evidence |
|---|---|
| The state machine ran on the Raft library's callback thread. Once its ring of 2,048 commits was full, votes and appends blocked too | Thread dumps, and no decision for 40 s after one kill |
| Followers had nice 15, so they got only the CPU that remained | Their lag grew at an unchanged load |
| A leader paused for the followers on its own node, counted entries, and never paused a tick | Expected failures in `SequencerTest` |
| Only a starting replica or a standby copied a snapshot, and a starting one tried once | Replays from index 0 |

## One apply loop

| Option | Verdict |
|---|---|
| A larger ring | It moves the limit, and the library keeps every unapplied entry on the heap |
| Hand over to the standby's worker at some lag | One blocked entry still blocks the library, and two threads still share the state machine |
| The callbacks only record the committed position, and one loop applies entries in every role | Chosen. The standby became a case of that loop, and an install no longer waits for the state machine |

The price is one more thread switch for each of a leader's entries.

## Admission

| Option | Verdict |
|---|---|
| Normal priority for a lagging follower, alone | It is enough on equal machines, and bounds nothing on a slower one |
| A limit on the leader, alone | It frees CPU on the wrong node: a hot shard would starve another shard's follower, and so stop that shard |
| Stop the leader at the limit | After a restart every follower is seconds behind, so it would stop for seconds |
| Both, and beyond the limit three quarters of the follower's pace | Chosen |

The first three were ruled out by argument. The unit is the leader's own CPU time, so nothing depends on what an entry costs. A leader keeps 30% of a core, so that
two faulty followers cannot stop it. With one follower left the limit is off: that follower cannot be elected, and it has just begun to load a snapshot.

This deleted the command pause. The short rounds during a catch-up now apply only while no successor on the node is behind.

### Wrong guesses

- **One allowance that grows by the larger of the two credits.** Progress arrives in bursts, so the leader got the minimum share between them and the pace on top.
  With 300 ms ticks, the model's backlog reached 2.5 s in a minute. Two separate allowances keep it under 2 s.
- **That priority above 0.5 s makes the preferred leader's priority needless.** It then stayed about 100 entries behind, and a shard returns only within 16. One node led two shards until the run ended.
- **That the short rounds had become needless.** A standby still applies a herd on spare CPU, and with rounds of 40 ms one of its collections takes a command past 100 ms. The measurements below were made without them.
- **That a leader can afford a snapshot every 20 s of apply time.** One run had a p99 of 1.2 s for two seconds, at about that time. We suspect the nice 15 thread that held the state's fair lock.
  With a snapshot forced every 700 entries the longest wait was only 344 ms, so that is not proven. A leader now encodes on its apply thread, which gave 208 ms, and waits for 60 s.

## Refusals

A gateway's refusal freed its slot in the client's window at once, so a backlog cycled through the window at the speed of a round trip. It now pauses the stream.
In the run below, leaders still applied twice as many commands as clients got decisions for 30 s. That fits the 30 s timeout of the gateways, which held up to 262,144 commands each,
so they now refuse large senders from 65,536. Refusing by the age of a token's oldest command was rejected: one shard with a full disk would have blocked its cancels everywhere.
The shorter queue has a test, and its effect on a herd was not measured.

## Measurements

All ran on a shared 32-core virtual machine at a load average of 25 to 55, so the times are noisy.

`bench --tls --devices 300000 --clients 100 --rate 6000,12000,18000 --duration-seconds 60`, seeds 4201 to 4203, alternately. This build had the leader's snapshots at 20 s.

| Commands/s | p50 of 0.2.0, ms | p50 now | p99 of 0.2.0, ms | p99 now |
|---|---|---|---|---|
| 6,000 | 45, 45, 43 | 49, 47, 49 | 97, 97, 96 | 103, 97, 110 |
| 12,000 | 54, 46, 53 | 56, 52, 54 | 113, 97, 110 | 115, 104, 113 |
| 18,000 | 57, 54, 57 | 64, 55, 60 | 117, 105, 123 | **872**, 116, 124 |

Latency is about 3 ms higher. The thread switch and the longer rounds at medium load were not separated. Filling the book, which saturates the cell, took 23 to 27 s instead of 18 to 20:
that capacity had come from the followers. With a million devices, one run each gave a p99 of 157 ms before and 274 ms after at 10,000/s, but the first ran on an idle machine.

| One run each, with 0.2.0's from an earlier day | 0.2.0 | Now |
|---|---|---|
| A million devices, a herd, and a kill at its start: follower's lag at the end, entries | 4,276 | 86 |
| Its herd's p99, s | 138 | 85 |
| Its refusals | 198,000 a second for 25 s | 32,414 in all |
| A leader is killed while the other follower is 2,200 entries behind: outage, s | 5 to over 40 | 0.5 |
| The same, but 30 busy processes share that follower's core | | **14** |

The herd's run preceded the preferred leader's priority and the shorter gateway queue. Its status was not `ok` within 90 s, because the restarted node was still behind, and said so.

### The cost in a herd

`tools/run_failure_scenario.py herding work --seed 3111 --server-cores 3`, one run each, one after the other, at a load average of 55 to 125.

| Build | Capacity, commands/s | Oldest quote, ms | Normal after, s |
|---|---|---|---|
| 0.2.0 | 118,451 | 576 | 20 |
| This design, with 0.2.0's engine | About 43,000 | **1,736** | **Not in 30** |
| This design, with the engine of 0.3.0 | 83,211 | **1,237** | **Not in 30** |

A lower capacity is intended: 0.2.0 ended that herd 587 entries behind, and these about 105. The old quotes are not, and neither are the 1,236 MiB that one heap retained in the second row.
In the third, the node that leads the hot shard stayed saturated, and the cell decided under 20,000/s for most of 20 s.

### A reserve for ticks

The same command at a load average of 16 to 50 separated two causes. The slow recovery did not repeat, so it probably came from the host's load. The old quotes did repeat:
commands used the whole allowance, and ticks then waited with them.

| Build | Capacity, commands/s | Oldest quote at a client, ms | Oldest executed quote, ms | Normal after, s | Heap in the herd that finds the capacity |
|---|---|---|---|---|---|
| Ticks wait like commands | 93,599 | **1,209** | 977 | 7 | Within 512 MiB |
| With the reserve | 81,797 | 830 | 326 | 10 | **536 MiB** |

Builds shared the load generator's cores during these runs. The capacity may be the reserve's price, since commands now stop at a backlog of 0.8 s, but it varied more than that between runs of 0.2.0.

`SequencerTest` models a herd with a follower that stalls in every other second:

| Option | Oldest quote, ms |
|---|---|
| One limit for all entries | 1,106 |
| The last 200 ms of the allowance are only for entries with a tick | 763 |
| That, and only work beyond the 1 s limit is a debt of the minimum share. Before, each stall began with 150 ms of debt, which takes 500 ms to repay | 386, chosen |
| Ticks never wait | Not tried: costly ticks alone would make the backlog unbounded |
| No commands within the reserve | Not tried: costly ticks would starve commands, cancels included. A tick's entry therefore still takes its usual share of them |

On the modelled saturated cell the backlog stays under 1.3 s, against a bound of 2 s. Ticks that alone exceed the follower's pace still wait: at 300 ms each, a quote reached 1,013 ms there.

## One home with 8,000 orders

A trace of the leader's entries showed why other customers waited. The home's client had three entries in flight, which took 260 ms on code that was not compiled yet,
and the feeder's first scan then took 143 ms. Fair queueing decides only which commands enter the next entry.

While several tokens send, each now has one entry's commands in flight. A token that is alone keeps three, because its pipeline would otherwise idle for a commit after each entry.
In the model of `SequencerTest`, other clients then wait under 100 ms, and the leader stays over 90% busy.

Three one-core nodes, 90 feeders, 1,000 other commands/s, then the 8,000 orders and a derating of their feeder to 30%. The builds ran alternately, at a load average of 30 to 70 on 32 cores.
The figures are the other customers' p99 in ms.

| Period | Before | After |
|---|---|---|
| The 0.5 to 0.8 s of the placements | 435, 279, 355 | 181, 159, **214** |
| The next 2 s | 105, 89, 107 | **242**, 110, 91 |
| The worst 2 s after the derating | 150, 158, 162 | 111, 133, 82 |

**Two of three runs still miss 200 ms.** One entry of 2,048 commands takes 130 ms there, and the feeder's first scan up to 175 ms, of which 97 ms are CPU time. Later scans take 26 ms of CPU time.
The scan builds the curve from all orders, and cannot be interrupted.

## Left as they were, at first

- **One home with 8,000 orders.** Other customers had a p99 of 451 ms in the 0.7 s in which they were placed, 203 ms in the next 5 s, and at most 128 ms afterwards, through a derating. That was one profiled run.
  The profile showed no hot spot after the first second.
- **Removed devices** keep their rows. Reusing one would restart its id's sequences, so an old command could execute twice, and the history's indexes and the audit rely on them too.
  The rows count towards the memory limit, and towards the limits of their home and feeder. This is still so, at about 160 bytes each. An id that may return needs its two sequences and its
  history position, so compacting the rows would save a factor of three or four and bound nothing. A flat heap needs those on disk, and an enrolment that carries them into the log.
- **Fills far below full power** still take more memory than their order has reserved, until memory is full. A cap at all times would change the allocation. [The cap now begins earlier](bugs/bug-43-heap-exhaustion.md#low-power-fills-stop-at-80).
