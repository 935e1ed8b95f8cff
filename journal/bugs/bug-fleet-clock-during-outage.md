# `fleet` sent rows early after a restart of the cluster

- **Found by** an independent test of the clients.
- **Showed:** all nodes stopped for 55 s at clock speed 10. A cancel executed eight minutes early, and the fleet ended before the deadline with exit code 0.
- **Cause:** a simulated clock halts while the cluster is stopped, but the fleet extrapolated its last reading without a bound.
- **Fix:** `FleetClock` extrapolates for at most 0.5 s, and fails when a request for a reading times out. The reproduction now passes.
- **Test:** `FleetClockTest.haltsDuringAnOutageAndResumesFromTheNextReading`, which fails without the bound.
- **Cost:** ten requests a second for each fleet process instead of one. Rows wait while no node answers.
