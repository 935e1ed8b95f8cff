# The report averaged a limit inside a slot

An independent test of the manual simulated an outage from 18:15 to 18:45. `assets.csv` gave a limit of 50 kW, which never applied, an hour at the limit, and no unmanaged excess for a vehicle that would have drawn 7 kW.

**Cause.** `LimitUsage` compared a slot's mean flow with its mean limit.

**Fix.** The run announces the scenario's limits before it starts, and `EnergySeries` divides the energy at their edges. Each period with one limit is compared with its own mean flow.
Fills have 5 s to yield to a limit that applies on arrival, or the curtailment delay would count as an overload by flexible load.

**Tests.** `SimulationTest.comparesTheFlowWithALimitInsideASlotInThatPeriod`. `ReportTest.findsADeratingThatIsShorterThanASlot` expected half an hour over the limit for a derating of six minutes, and now expects those six.
