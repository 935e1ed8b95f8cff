# An outage or a whole network's forecast stopped quotes for seconds

- **Found by** an independent test of overloads, and earlier by the benchmarks of wide parents and uploads.
- **Showed:** At the peak, the outage of one supply point made quotes 4 to 14 s old, and commands waited as long.
- **Cause:** The curtailment budget was about a whole core on each of two replicas. Every budget was multiplied by the market time since the last tick, so a slow tick gave the next one more work.
  Clearing, signals and feeders' turns had no budget at all once their rows were prompt, and an outage or a forecast makes every row prompt.
- **Fix:** See [work budgets](../work-budgets.md).
- **Tests:** `MassEventTest.lateTickOrJumpOfMarketTimeCurtailsNoMore` and the first three of `TickWorkTest` fail without their parts.
- **Cost:** A mass curtailment takes longer.
