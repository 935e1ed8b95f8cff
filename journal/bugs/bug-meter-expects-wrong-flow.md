# A meter expected the wrong flow

- **Found by** an independent test of measurements (rows 1 and 2), the project's own review (rows 3 and 6), and an independent test of the first fix (rows 4 and 5). [Unknown values](../unknown-values.md) has the designs.

| Symptom | Cause | Fix | Test in `ExpectedFlowTest` |
|---|---|---|---|
| 12 kW of unforecast load gave a reduction of 2 kW | The position counted a fill that had not started | Summaries carry the present flow | `laterFillIsExpectedFromItsStart`, `partSlotSellIsExpectedUntilItsEnd` |
| A forecast for the running half hour changed the next one's reduction | One deviation served both slots | A revision moves it only where the forecast moves too | `forecastExplainsAReductionInItsOwnHalfHoursOnly`, `lowerForecastOfTheRunningHalfHourDoesNotReduceTheNextOne` |
| A fill that was made and cancelled between two samples caused a reduction | Commands took no sample | One that changes the running slot samples, and wakes its feeder | `fillThatIsCancelledBeforeTheNextTickIsExpected` |
| A scheduled start curtailed gold | The first fix reported it only afterwards | A lookahead of 10 s, and the position for an outdated summary | `scheduledStartCausesNoReductionBeforeItsSummary` |
| A scheduled outage erased a reduction | The first fix removed its base load for the whole half hour | It is removed only while the outage lasts | `generationIsExpectedExceptDuringItsOutage` |
| A removed meter's reduction and alert stayed | No call ended metering | `end-metering` | `meteringEndsOnlyOnceTheMeasurementIsStale` |

- **Cost.** A summary's header has six more fields, which a parent sums in each report. A feeder scans its orders up to twice for each start and end of a part-slot fill in the running slot, and about once a second at most. The time was not measured.
