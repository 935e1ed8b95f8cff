# Status hid an overload in a switch, or from a margin

- **Found by** an independent test of limits and switches.
- **Symptom.** 90 kW of base load on a limit of 50 kW showed no overload while a feeder was in a switch. Neither did a margin that made the capacity negative.
- **Cause.** `MarketDescriber` had its own capacity formula, without reservations and margin.
- **Fix.** Capacities and overloads both follow from `Capacity.getUnavailableWatts`. The flow counts a switching feeder below its confirmed parent, and the peak loading on both paths.
- **Test.** `MarginOverloadTest`, and `OpenSwitchTest.oldParentShowsTheOverloadOfTheFeederThatIsStillConnected`.
- **Cost.** None. A margin alone is no overload in an outage, or a retired market would alert for good.
