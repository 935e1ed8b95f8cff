# The cost of a long queue

## Problem

In a shortage most orders are queued, and rebuilding a feeder's curves reads its whole queue. With one shard of 330,000
devices on the benchmark's workload, that was 62% of a tick at 13,000 commands/s.

## What was tried

Single runs on a busy shared machine, so only large differences mean anything.

| Change | Measure | Before | After |
|---|---|---|---|
| Deadband on reported curves | `simulate`, 4,000 devices, time in the markets | 25 s | 5 s |
| Scan interval in proportion to the queue (`ScanThrottle`) | Mean tick at 13,000/s | 100 ms | 38 ms |
| The same | Mean tick at 1,300/s | 27 ms | 25 ms |
| Transparent huge pages | CPU per command | 9.2 µs | 4.8 µs |

The throttle runs on market time, so a fast simulation is not slowed by it. On `herding` at `--clock-speed 2`, buys served
were 90.70% without it and 90.74% with it. A sale above the parent's target bypasses it, so that a derating is not delayed.
Its cost is that a feeder with hundreds of queued orders reports further demand some seconds late.

The gain from huge pages showed that a command waits for memory: see [the cost of a command](command-cost.md).

## On a cluster

`bench --tls --devices 300000` on three pinned cores of an idle machine, old and new alternately, 10 s after 12 s of warm-up.
No run had a violation.

| Offered | Commit | p99, ms | Server CPU, s of 30 | Firm energy |
|---|---|---|---|---|
| 20,000/s | `baseline` | 213, 183, 187 | 28.2 to 29.8 | 21.1% |
| 20,000/s | `d3c919a`, all changes since | 43, 42, 41 | 14.9 to 16.0 | 49.5% |
| 60,000/s | `5b5e627`, all but the throttle | 2,408, 236, 281 | 27.6 to 29.9 | 50.2% |
| 60,000/s | `977840f`, with the throttle | 53, 53, 55 | 19.8 to 21.4 | 50.3% |

## Wrong guess

Flat tables were expected to give about 1 µs per command, as in the roofline study. That study had one array. A command
here follows a dozen objects for its feeder, each another cache and TLB miss.

## Bounding a tick

With the throttle, ticks still took over a third of a core for a million devices, and a review was one tick of 0.8 to 1.6 s.
`EngineBenchmark`, single runs on a busy machine, each row on top of the last:

| Change | Ticks at 10,000/s, % of a core | At 150,000/s |
|---|---|---|
| The throttle alone | 35 (at 30,000/s) | 49 |
| Staggered reviews; a feeder sleeps until its scan is due; urgent slots bypass the throttle | 36 | 125 |
| Urgencies and a budget per tick; a lazy heap for the queue; difference arrays for demand | 20 | 28 |
| Small headroom and known releases are routine; a parent clears 3 drifted rows a tick, not 10 | 14 | 27 |
| A lower price is routine | 15 | 28 |
| New rank rules and [a new layout](command-cost.md) | 16 | 25 |
| Scans prefetch their tables; ranks are sorted only as far as needed; a budget of 32, not 48 | 10 | 18 |
| Routine scans get an eighth of the budget, not a third; one drifted row a tick (side by side: 15 and 19 before) | 11 | 18 |

A sixth was kept. On an idle machine, alternating `f6009f8` with `1499d1e`, the longest tick of a review fell from 482, 738 and 746 ms to
46, 50 and 47 ms. Ticks at 10,000/s fell from 16 to 19% of a core to 8 to 10%. Firm energy differed by under 0.1%.

The second row was a wrong guess: "urgent" included any release in a home with another queued order, which is a common command.
Counting the causes of each scan was more useful than the profile. Two other faults came from assuming that market time always
advances: under a leader with a lagging clock, intervals never ended and staggered reviews never ran.

## A sibling's headroom

On twelve machines the probe's p99 was 6 to 12 s. The same probe against one shard of 400,000 devices, 100 orders:

| Change | Slowest during a review, s | Slowest just after 60 s of load, s | Orders that gained nothing after load |
|---|---|---|---|
| No fixed interval for routine scans; reviews use no budget | 6.6 | 7.5, the order's lifetime | 27 |
| Urgency from the best service level that reopens, not the worst | 6.1 | 7.5 | 3 |
| Every grant that reopens a row is prompt | 1.25 | 5.4 | 0 |

Each of the two changes in the first row was expected to be the fix. Ticks cost no more afterwards. The tail after load remains; the
likely cause is a step that waits behind routine scans.

## The gate and the slot close

A 30-minute run stalled for seconds at the gate. I expected the fills to be the cost. A trace of every tick for one shard of 333,000 devices, at
3,333 commands/s, showed that they were not: curves were 61%. A feeder that had sold above a lowered target rebuilt its curves at once and outside the
budget, and one clearing of a large substation did that to dozens of feeders. Single runs on a busy machine, each on top of the last:

| Change | Longest pause at the gate, ms | Ticks at the gate, % of a core | Slot close, ms |
|---|---|---|---|
| Before | 111 | 10.6 | 296 |
| Scans run in ten phases between ticks; reviews spread over 60 s, not 12 | 104 | 8.7 | 285 |
| Recalled sales are reported without a scan; a home's bookings load only the slots needed; denials accrue in the last review | 11 | 5.2 | 175 |
| Demand caps and ended ids wait for the next review; twice the budget | 37 | 8.1 | 110 |

## Taking turns

The first budget of that design was too small, and the speed looked better for it. At 50,000 commands/s, freed headroom waited for a scan. Firm
energy after 60 s, as a share of the earlier code's:

| Budget for the queue and the curves, per market and second | Firm, % | Ticks, % of a core |
|---|---|---|
| The earlier code | 100 | 5.6 to 6.1 |
| 200 and 200, with a rank costing 3 | 93.1 | 5.4 |
| 2,000 and 2,000, the same | 100.6 | 15.3 |
| 400 and 400, with a rank costing 1 | 98.6 | 7.7 |
| 400 and 100 | 96.3 | 6.4 |
| 400 and 240, and a wait between a feeder's scans that grows while the budget runs out | 100.6 | 5.9 |
| 320 and 200 with that wait (chosen) | 100.2 | 5.1 |

A random start gives every feeder the same chance, but Poisson gaps, and so twice the mean wait of a rotation. Shifting a stale curve by
the sales, clearing drifted rows twice as often, and three stricter definitions of "prompt" each changed firm energy by under 0.4%.

The sibling probe then took 3.4 s just after load, and its fills came in a geometric series. It was not the budget. A parent shared each tick's releases between
the child that had recalled them and that tick's new requests. Granting before clearing made the slowest of 100 probes 0.75 s, on a quiet shard and just after load. During load on a cluster, p99 was still 2.1 to 9.5 s.

All of this together, on an idle machine, alternating `7492a19` with `609295e`, three runs each. The later commit also has other rationing rules.

| Measure | Before | After |
|---|---|---|
| Longest pause during the gate, ms | 123, 123, 127 | 22, 18, 21 |
| Ticks during the gate, % of a core | 7.7, 7.5, 9.2 | 3.0, 2.8, 3.1 |
| Slot close, ms | 253, 266, 241 | 79, 75, 90 |
| Ticks for a million devices at 150,000/s, % of a core | 10.3, 9.6, 8.9 | 10.9, 8.0, 9.1 |
| Firm energy in that run, GWh | 4.358 | 4.375 |

## Sibling headroom during load

The engine's probe had run after the load, not during it. During load it reproduced the cluster's tail at once. A count of the causes showed that three
quarters of the prompt scans came from small grants in rationed slots: a parent clears one drifted row, and hundreds of feeders each read their queue for one fill.

One shard with 333,333 devices at 3,333 commands/s, 300 probes on each of two seeds:

| Change | Interval between probes, ms | Slowest probe, s |
|---|---|---|
| Before | 500 | 11.2, 6.8 |
| A separate budget for each urgency, and a lower urgency for every small grant | 500 | 3.3, 3.1 |
| The lower urgency only in a rationed slot | 500 | 1.5, 1.0 |
| The same | 130 | 4.9, 10.2 |
| A budget saves one tick's worth, so one long scan no longer blocks the next phase | 130 | 1.0, 0.9 |
| Small grants get 20% of the budget, not 50% | 130 | 0.9, 0.8 |

Firm energy stayed within 0.1%. A queue budget of 200, not 320, saved a tenth of the ticks' time and lost 0.1 to 0.2% of it, so it was not kept.
The first version refunded a routine scan all that its fills cost. With no shared budget above it, one lower price then filled every queue in one tick.

A second round of 600 probes on the same feeders found another fault. A cancel's freed headroom waited minutes for a routine curve, so the parent
rationed siblings against sales that no longer existed.

| Change | Probes that gained nothing, of 1,200 | Fourth slowest of the second 600, s |
|---|---|---|
| Report a freed row with no queue at once, without a scan | 167, 181 | 7.0, 7.0 |
| Also rebuild the curves after a scan that leaves 20% of the allowance unreported | 0, 1 | 0.9, 0.9 |

One or two probes of 600 still finish after 5 to 8 s. Those that were read had their first grant within 0.5 s, behind a small substation that other probes shared.

## The slot's close

Two thirds of it accrued the denials of orders that had joined the queue since the last review. Those commands now accrue their own, while their
data is in the cache. Side by side on a busy machine, 112, 105 and 112 ms became 76, 63 and 67 ms, with the same fills.

## Not tried

- Keep queued demand per slot incrementally. Ranked slots and limit prices would still need a scan.
- Cache ranks. In a herd, half the homes change between two scans of their feeder.
