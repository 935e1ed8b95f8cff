# Independent tests of 0.4.0

**The question for one 32-core machine.** The design for the peak was only read, and the history check needs six cores. Do promises hold under full load with faults,
and beside uploads, invoices, moves and named quotes? Do the reproductions that need several cores of their own still pass? Eight shared cores cannot carry that load.

## What the testers found

Three testers began on `5d8eab6e`. Four more then tested the fixes. Each find has its file in `bugs/`, and those that are open are in the README.

| Part | Finds | Tried without a find |
|---|---|---|
| The peak, on clusters of a million devices | A collapse from 80% of the memory limit, and one under a herd of large HTTP batches. Three slow paths | Event order, exports and their cursors, invoices, and named quotes during overloads, kills and moves |
| The core, by clients' records | A measured switch counted its feeder twice; relief starved a switch; two ways to lose a rebate; headroom held in a switch | Limits inside a slot, and wrong clocks and one-way partitions beside switches and recoveries |
| Clients and tools | A cached feeder after a recovery; a recreated token's invoice; a foreign `ca.key`; `localhost` in `add-nodes`; exit codes | The upgrade from 0.3.0, two cells recovered at once, expired events, `fleet --live --partition`, full file systems, new authorities |
| The fixes of replication and recovery | `skipped-inputs` had no checksum. An unreadable log end still stalls a shard with a lagging peer | Divergence under load with kills during the replay; removing an unstarted cell |
| The fixes of the engine | Four errors of money, all in those fixes; three wrong reads or causes | Bulk removals; rebates across moves |
| The fixes of removed devices | A search of all homes for each command of an archived device | Churn beside moves, switches, an upgrade, a restore and two recoveries |
| The last fixes | An owner can pay for an operator's concurrent cut, and gets no rebate for dependent cuts on several shards | Round trips near tranche edges; switches with outages; pipelined commands during moves |

## The record check

| Build | Run | Result |
|---|---|---|
| `abc7b0bd` | Seed 3301 on eight cores of a saturated machine | **Failed** after 13 faults: a restarted node was still catching up after 60 s. The median latency before that fault was already 0.5 s |
| `7ba0f5d6` | The same on sixteen cores: 32 faults, a restore and a forced recovery, 270,219 decisions | **Failed** `levels` in [five changes](bugs/bug-gold-curtailed-in-a-brief-stall.md), and `quotes` once. All other checks passed, and all 54 planted errors were caught |

The `quotes` failure is the checker's. An amendment had released a fill's dearest kWh, at £107/MWh, as its tail in time. The checker kept the old mean of £98 for the rest, which had cost £77 and £82, and was refunded at £82.

No record checked R9 to R15, R19, M10, M14, M15, L15, N6, N8, N12, N13, K6, K8, K9, D11, D12, or a promise of time.

## Other runs

| Build | Run | Result |
|---|---|---|
| `c7daa28b` | `fault-check --faults 68 --seed 8311 --clock-speed 360 --tls --moves` | **Failed** `REPLAY` on one row, by [an error of the check](bugs/bug-fault-check-compared-an-unfinished-slot.md) |
| `02b6e935` | The same, with that check corrected | Passed |
| `c7daa28b` | A million devices with a herd, a storm and measurements | No violation, all 232 deratings effective, and a clean `audit` |
| `f672e32c` | The overload and stress reproductions, on an oversubscribed machine | The parent of 9,000 feeders **failed** with a quote of 3.6 s, and the exports' load never became steady. Nine passed |
| `7ba0f5d6`, `c7daa28b` | Those two and the remaining seven, beside less other work | All passed. The parent's oldest quote was 0.5 s, and 1.6 s in a supply point's outage |

## Fresh seeds of the mixed simulation

| Build | Seeds | Failing |
|---|---|---|
| `5d8eab6e` | 18,000 | 4 |
| With the first fixes of levels | 18,000, a third with forced features | 6 |
| Before `f672e32c` | 23,000 | 4, one of them an overload during a switch |
| `f672e32c` | 36,000 | 2, which pass on `7ba0f5d6` |
| `7ba0f5d6` | 24,000 | 1, [fixed for bronze](bugs/bug-order-requested-the-room-that-it-left.md) |

[The mixed simulation](mixed-simulation.md#the-rules-of-version-5) traces them. No single build ran 100,000.

## Leads

- While two prefix tokens overlap, each lists the shared charges as its own.
- A Java client that reaches only a spare gets `UNAVAILABLE`. After a change of authority, `cluster status` says only "General OpenSslEngine problem".
- With 1 W of headroom, a buy and a sale once filled each other in steps of 1 W, which gave one order 347 events in 12 s.
- Three full-disk episodes of 3 s within a minute count as one failure, and can replace the node.
- Not tried: forwarding under partitions at the peak, exports that spill to disk, thousands of small HTTP requests in an overload, and a leader's death while a recovery fetches many lost events.
- Still looser than their promises: `SafetyChecker` after a restrictive change, the tolerances of `audit`, and two bounds of `SustainedLoadTest` and `TradeStreamCostTest`.
