# The dashboard hid an open switch and a measured overload

A trial in a browser found both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| No screen mentioned an open switch, and the tree lost the feeder's ancestors | The list of markets had no such state. `pathTo` followed the new parent, and `parentId` the confirmed one | The state `switching`, and an alert on the overview, the feeder and its homes. `pathTo` follows the confirmed parent | `DashboardSwitchTest` |
| A feeder that measured 250% of its limit showed "Import now 0 kW" | The figures are schedules, and did not say so | They say so, and a tile has the measured flow, also when it is stale | `DashboardTest.measurementAlertsWhileItIsStaleOrBeyondALimit` |

A transferred feeder's devices and orders still count below its new parent, which the alert says. The page makes one more request in each poll, and one for each shown feeder.
