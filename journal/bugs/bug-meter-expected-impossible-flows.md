# A meter expected flows that could not occur

The mixed simulation found both. For a minute, a reduction fell too little in one direction, and could rise too little in the other.

| Seed | Cause | Fix |
|---|---|---|
| 8,009,349 | Two consecutive part-slot fills of one order were both in the lookahead, and were added | The position, which counts them once, bounds the sum |
| 8,010,748 | When a parent's outage was lifted, its meter read a summary that still cancelled the base load | The summary's flow is rewritten with its forecast |

`MixedSimulationTest.meterExpectsOnlyFlowsThatCanOccur` runs both. Seed 7,003,848 was the check's fault: a later switch had changed the base load that an outage removes. It now also accepts the value at the measurement.
