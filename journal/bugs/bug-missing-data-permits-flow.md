# Missing data permitted flow

- **Found by** an independent test of limits, switches, forecasts and measurements, and by a review of the promises (the first load). [Unknown values](../unknown-values.md) has the designs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A derating to 10 kW left 50 kW firm while a new child had not reported | The missing summary stopped all clearing | It stops only grants and the opening of rows | `UnknownBaseLoadTest.deratingFinishesBesideAChildThatHasNeverReported` |
| 110 kW were firm on 50 kW beside a feeder in an outage | Ancestors netted against its base load | The forecast that goes up spans 0 W in an outage | `baseLoadInAnOutageOffsetsNoSibling`, `outageIsPendingWhileAFillReliesOnItsBaseLoad` |
| A repeated old forecast cut a gap's load from 80 to 10 kW | Issue times ended with their half hour, and values after seven days | Both are retained alike | `oldIssueOfAnEndedHalfHourFreesNoGap` |
| A feeder without a forecast crossed a buy and a sell | Its capacity of 0 admits opposite fills | It is held | `feederWithoutForecastCrossesNoOrders` |
| A feeder that `base_load.csv` omitted sold its whole rating | Only added feeders needed a forecast | The first load applies the same rule, and warns | `SetupOperationsTest` |

- **Checks.** `audit` and the simulations' models now count no offset of base load in an effective outage (`FlowAuditTest.baseLoadInAnEffectiveOutageOffsetsNothing`).
- **Cost.** An outage of a market with base load is pending while an ancestor is unreachable or has an excess. A scenario must list every feeder of a tree that has a forecast.
  Issue times take up to 30 kB more for each market. A forecast with an outage is stored and sent with a second range.
