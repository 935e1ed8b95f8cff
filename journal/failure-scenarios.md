# Measuring the failure scenarios

The [scenarios](../docs/failure-scenarios.md) wrap `bench`, `fleet` and `audit`. Their first checks were wrong in four ways, and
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
