# An excess is not curtailed in a few simulation seeds (open)

- **Found by** `FaultSimulationTest`, with seeds 1 to 25,000 of each workload.
- **Symptom.** After the faults have healed, a market keeps an excess beyond the timeout of `CHANGES_BECOME_EFFECTIVE`. The same run found the other violations below.
- **Cause.** Not confirmed. In seed 113 of a development build, a parent was told to cut below zero and lowered the target of no child. The code of
  bug 28 in `TargetPlanner` is suspected. That seed passes since an unrelated change shifted its trades, which is no fix. The other kinds are not traced.
- **Tests.** `FailingSeedsTest` has five expected failures.

| Workload | Violation | Seeds |
|---|---|---|
| `STANDARD` | `NO_IDLE_HEADROOM` | 870, 11497, 23045 |
| `STANDARD` | `CURTAILMENTS_END` | 8945 |
| `STANDARD` | `CHANGES_BECOME_EFFECTIVE` | 15552, 17625, 21964, 23232 |
| `STANDARD` | Deferred command | 18780 |
| `OVERLOAD` | `NO_IDLE_HEADROOM` | 775, 5277, 5349, 5722, 6035, 7017, 14413, 14849, 15218, 22815 |
| `MINIMUM_POWER` | `CHANGES_BECOME_EFFECTIVE` | 997, 8580, 10189, 21964 |
| `MINIMUM_POWER` | `NO_IDLE_HEADROOM` | 4330, 8125, 16542, 23045 |
| `MINIMUM_POWER` | `CURTAILMENTS_END` | 13671, 19589 |
| `TIGHT` | `NO_IDLE_HEADROOM` | 965, 5434, 14024, 15954, 17149, 18010, 20019 |
| `TIGHT` | `CHANGES_BECOME_EFFECTIVE` | 11023, 12237, 24017 |
| `TIGHT` | `ORDER_TERMS` | 21680 |
