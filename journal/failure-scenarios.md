# Measuring the failure scenarios

The [scenarios](../docs/performance.md#three-failure-scenarios) wrap `bench`, `fleet` and `audit`. Their first checks were wrong in four ways, and
were changed after runs that failed.

| First guess | Observed | Now |
|---|---|---|
| A herd beyond capacity gets retry-after | 200,000 commands/s on three cores: 8.7 s of latency and no refusal. The client's window keeps the shard's queue under 3 s | A further case with all nodes on one core |
| A node stays under 2 GiB | 2,225 MiB at 40,000 commands/s and 2,232 MiB at 200,000 | The target machine's 4 GiB |
| Recovery ends at the last second with a p99 over 100 ms | One second at 113 ms counted as 13 s of recovery, after a herd whose worst was 77 ms | Five normal seconds in a row. The script also prints the worst later second |
| A home's shortfall moves no more than its level's mean | 30 of 1,491 readings moved more. The prior is in whole Wh, which is up to 500 ppm. Those readings were not kept | That rounding is allowed only if the mean moved. A new run had 0 of 3,875 |

At clock speeds of 300 and 400, three failovers on the busy machine outlasted the evening, because a restart took 16 to 24 s.
Kills now start only during the peak.

On one shared core, a herd of 30,000 commands/s also got retry-after (11,499 attempts) and missed both time limits. In the two
runs examined, decisions fell from about 13,000 to 4,000 a second for some six seconds after the herd. The cause is not known:
the core was not isolated, and the client pauses a shard's whole pipeline after a refusal.

## Review of the changed checks

The reviewer was a model that had written none of them. The repairs were made before the next run.

| Change | Finding | Repair |
|---|---|---|
| Retry-after only on one core | **Weaker**. It accepted 10 s of latency with no refusal, which was a defect of the product | Required whenever the herd's p99 passes 2 s. A further three-core case is beyond capacity |
| 4 GiB | The right limit, but blind: a node touches its 2 GiB heap at the start | Also at most 512 MiB of heap after any collection |
| Five normal seconds | **Weaker**. A relapse of any length passed | Two consecutive slow seconds restart the count |
| Rounding of the prior | As strict as the reading allows. The audit's state hashes are the exact comparison. It passed with no kill or no history, though | Each evening needs a kill, each node must be killed, and the homes must have distinct histories |
| The one-core rate, lowered from 4,500 to 2,500 | **Weaker**, and not listed above | Restored |

The hot spot also compared only the shares served. Each fairness figure must now be within 2 points of the run without kills. The
absolute targets need 14 evenings, which `tools/evaluate_allocation.py` runs without faults.

## Retry-after

A client's window of 32 batches held less than the 3 s that a shard would queue. The window became 128 batches and the queue 1 s,
which is also the herd's latency target. The retry delay fell from at most 1,250 to 650 ms, so that a client resumes before its queue
is empty. The three were measured only together: a herd of 240,000 commands/s on three cores got 13,764 refusals, had no quote older than
760 ms, and was normal after 7 s.

The one-core case had failed for another reason. Its p99 was already 190 to 1,500 ms before the herd, with entries of 500 ms that had
no commands. After the [followers' lag limit](order-path.md#priorities) and the cost of ticks and entries had changed, the same herd of 25,000 commands/s had a
p99 of 122 ms.

## A leader's priority after a herd

At the restored rate the one-core case failed again. While any follower on its node lagged, a leader ran below the compiler threads,
even with little work of its own. `PriorityBudget` leaves it its priority for ticks and for a fifth of a core. One run each, on
builds that differed only in that, at 4,500 to 45,000 commands/s:

| | Worst p99 before the herd, ms | In the herd, ms | Normal after, s | Oldest quote, ms | Followers' lag, entries |
|---|---|---|---|---|---|
| Without | 3,457 | 6,095 | Not in 30 | 2,486 | 810 |
| With | 151 | 266 | 0 | 709 | 1,060 |

The cost is more lag, and so a slower failover just after a herd. A sustained overload was not run.

That herd was then within capacity, so the check that it must be refused was wrong. The script now requires a refusal in at least one
case, and its highest rate rose from 24,000 to 32,000. This change has had no independent review.

## Fixed rates

The next run **failed**: 320,000 commands/s reached a p99 of 2,007 ms with no refusal. The generator sent up to 158 ms late. It is not known
where the rest of the wait was; a shard that decides 131,072 commands in about a second would again leave the excess in the client.

The window is now 512 batches, which exceeds a shard's queue even when batches are half full. That cause is unconfirmed: in the next run the same herd was
within capacity, with a p99 of 264 ms. A herd of 640,000/s did get retry-after, but its backlog outlasted the run. Both runs failed; the next section has
their figures. On earlier builds, 240,000/s got 13,764 refusals and was normal after 7 s, and 70,000/s on one core got 3,707, had a quote 1,085 ms old and was not normal in 30 s.

The generator retries every command, so recovery within 10 s is possible only for a herd under about twice the capacity. Fixed rates cannot stay in that range on
machines of different speeds. The scenario should measure the capacity first.

## Sizing the herd from the capacity

The last runs with fixed rates had these failures:

| Server cores | Herd, commands/s | Normal after, s | Oldest quote, ms | Retained heap, MiB |
|---|---|---|---|---|
| 3 | 640,000 | **Not in 30** | 846 | **577** |
| 1 | 45,000, twice | **22**, **not in 30** | 788, **1,002** | 263, 334 |

A wait without a refusal can be the load generator's. At 360,000/s, p99 reached 5.3 and 3.3 s (seeds 1101 and 1104) and no shard refused anything. In the second run
the generator's three cores were measured, and were 98% busy. The script now takes as capacity only a rate at which shards refuse, and then judges one herd of 1.4 times that.
The limits are the same, and every judged herd must get retry-after.

| Seed | Server cores | Capacity | Normal after, s | Oldest quote, ms | Result |
|---|---|---|---|---|---|
| 1105 | 1 | 88,559 | **Not in 30** | 989 | **Failed** |
| 1106 | 3, without the optimizing compiler | 239,813 | 6 | 805 | Passed |
| 1114 | The same, with quotes on every tick | 211,939 | 6 | 568 | Passed |
| 1117 | 3, with default options | 312,512 | 10 | 594 | Passed at the limit. The generator sent up to 4.7 s late |

On one core, every second before the herd already had a p99 over 100 ms, so that case is no longer a default. It would have failed anyway: its backlog
took 13 s, because the herd was decided at only 67,000/s. Admission was not changed.

Capacity here is a burst rate. Leaders use the CPU that their nodes' followers need, and in seeds 1106 and 1114 those were still 957 and 763 entries behind 30 s after the herd.
A failover in that time waits for those entries, and was not measured. The followers also hold them in the heap, which is the likely cause of the 577 MiB.

## With gateways, the standby and rules version 2

Seed 1412, on idle eight-core virtual machines, one run each.

- Herding at afd8033, three cores only: capacity 212,127 commands/s, 7,171 retry-after, worst p99 4.1 s, normal after 5 s, oldest quote 616 ms.
  An earlier attempt stalled because the calibration runs had filled its 8 GB disk.
- Hot spot at 4e79adf: nine kills changed no history beyond the prior. Served shares were 99.8 / 77.7 / 64.0% without kills, and
  99.8 / 77.6 / 63.8% with them. The worst 1% of homes got 91.6 / 77.6 / 73.5% of their feeder's mean, against 96.1 / 82.8 / 82.3% for 0.1.0 on another seed.
