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

## Four later seeds

On `e514edf7`, an order waited beside idle headroom with four seeds. The two tests fail without their fixes.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| `TIGHT` 36082, `OVERLOAD` 43719 | A round cuts the rounding of all feeders from the transfers that were prepared, often one feeder's. That took its whole share of 2 or 3 Wh, so it quoted the next tranche. An order whose limit price refused that requested no depth | A feeder without depth demands 1 Wh if its share is within the rounding. Of 105 small cases, 42 failed before and none after | `roundingDoesNotTakeTheLastDepthOfAFeeder` |
| `OVERLOAD` 3823 | An order whose minimum power exceeded its feeder's capacity requested the device's rating. Its smaller sibling requested nothing, and so reported no step | The sibling's step counts | `orderStartsOnTheShareThatItsOversizedSiblingRequests` |

The first fix can cost a further round near a tranche edge.

## Open: slow turns at a tranche edge

In `TIGHT` 21902, a buy on one feeder needs the relief of a sell on another, and the sell's limit price allows only the 43 Wh up to a tranche edge. They fill in
turns of about 100 W, which end within 10 s after the checker's 60 s. `ProgressChecker` sizes a turn by headroom alone. Its timeout is unchanged. The seed now passes, but only
because its trades shifted. `sellAndBuyThatNeedEachOtherFillWithinAMinuteNearATrancheEdge` is an expected failure.
