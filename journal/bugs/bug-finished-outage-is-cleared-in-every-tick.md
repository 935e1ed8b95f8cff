# A finished outage was cleared in every tick

- **Found by** counting a parent's work after an outage in `CellBenchmark`.
- **Showed:** With 620 feeders, parents cleared 125,000 children's rows a second for as long as the outage lasted, against 13,000 before it. Ticks took 78 ms a second instead of 24.
- **Cause:** Any summary of a child whose sales were stopped made its row prompt. Commands keep changing the queues of such feeders.
- **Fix:** A row that was drained and stays so, with the same allowance, only drifts. Ticks then took 14 ms a second.
- **Test:** `TickWorkTest.ordersThatQueueInAFinishedOutageMakeNoRowPrompt` fails without it.
