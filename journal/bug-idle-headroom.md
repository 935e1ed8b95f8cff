# Headroom stayed idle while an order waited

- **Found by** `FaultSimulationTest`, in 24 of 100,000 seeds of commit `21b8625b`. Seventeen of them were faults of the supply slices.
- **Tests.** `IdleHeadroomTest`. Each case fails without its fix.

| Seeds | Cause | Fix |
|---|---|---|
| `STANDARD` 11497 | An order waited for supply depth in a slot that then filled. The retry considered only that slot | The next pass considers its whole window |
| `OVERLOAD` 15218 | A 6 W order, which gives no whole Wh, took part of the rating that its sibling's fixed power needed | It requests nothing |
| `MINIMUM_POWER` 4330 | A request of 3 W hid a sibling feeder's step of 1,380 W from the grandparent | The same, and a step is at least the power of one Wh |
| `OVERLOAD` 775, 5349, 6035 | An order requested power for a fill that its energy or limit price kept below a raised minimum | It requests nothing. `ProgressChecker` had expected that impossible fill |
| `STANDARD` 870 | None in the engine. Turns of 642 W took 3.5 s each between shards, one message a tick, and ended just after the checker's 60 s | None. The timeout is unchanged |

One later seed is open, and an expected failure in `FailingSeedsTest`. A sell requests nothing in the running slot. It is not traced: the price floor
of its home's delivered buy is suspected, which would make it an error of the checker.

Seeds 1 to 25,000 of each workload have six more untraced failures on commit `2570d65b`'s engine. Headroom is idle in the running slot in `STANDARD` 6001,
`MINIMUM_POWER` 10367 and 11490, and `TIGHT` 8031 and 14514. `STANDARD` 6429 fails `CUT_OFF_FEEDER_TRADES`.
