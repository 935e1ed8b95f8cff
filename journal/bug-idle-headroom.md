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

Seeds 1 to 25,000 of each workload then had seven failures on commit `2570d65b`.

| Seeds | Cause | Fix |
|---|---|---|
| `STANDARD` 6001 and 6591, `MINIMUM_POWER` 11490, `TIGHT` 8031 and 14514 | None in the engine. A delivered opposite fill of the home had crossed a tranche edge. Its best price limits the order, and `ProgressChecker` took its mean price | The checker takes the better price from the feeder's curve at the trade. `ProgressCheckerTest` has the case |
| `MINIMUM_POWER` 10367 | An order with a limit price used up its feeder's small slice after each round, so the curve never counted it. It got only a share of the spare headroom per round | An order that waits for depth requests headroom, below all ranks |
| `STANDARD` 6429 | An idle parent did not notice that its link had timed out. Its feeder still waited for a round in a suspended slot, and queued a command that it could fill | A parent with a stale link reports at each heartbeat, which tells its children |

Those 100,000 seeds all pass on commit `ea609608`.

## Open: a feeder's slice has a worse price than the supply point

Of seeds 34,001 to 44,000 of two workloads, `TIGHT` 36082 and `OVERLOAD` 43719 fail on commit `0a0c108b`. In both, an order with a limit price waits in the running slot.
It accepts the supply point's price, but its feeder has the next tranche's, and reports no demand. Why no round corrects that is not traced.

## Seeds that still fail

On `e514edf7`, an order waits beside idle headroom with seeds 21,902 and 36,082 of `TIGHT`, and 3,823 and 43,719 of `OVERLOAD`. In the two higher ones, a feeder's slice
keeps a worse price than its supply point. None was traced further, and each is an expected failure of `FailingSeedsTest`.
