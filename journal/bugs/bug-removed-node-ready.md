# A removed node was ready

- **Found by** a tester of operator procedures.
- **Cause:** `/readyz` listed only the problems of the node's replicas, and a removed node has none.
- **Fix:** it answers 503 once the node's control state lists it as removed.
- **Test:** `MaintenanceTest.spareReplacesADeadNodeWhichCleansUpAndTakesOverADrainedOne`, which fails without the fix.
