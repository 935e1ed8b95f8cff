# The manual contradicted the product, and messages hid their cause

An independent test that followed the manual found the first table, a review of the promises the second, and a trial in a browser the third.
The cases of `CallerEnvironmentTest` and `ScenarioCommandsTest` failed without the fixes. The others were not run that way.

| Showed | Fix | Test |
|---|---|---|
| `--expires-at`, `measure --time` and `--issued-at` refused a date or `HH:mm` | They take every form. For a measurement or an issue, `HH:mm` is the latest occurrence | `CallerEnvironmentTest.commandTakesEachFormOfTimeAndNamesItsResult` |
| A sale by a device that cannot export blamed `maxPowerKw`. `device change` printed nothing. 4.6 TW on a 100 kW feeder got no warning | Each names its cause or result | The same |
| `£95.50` and an empty `max_export_kw` were refused. Errors misspelt `aggregator_name`, and called `start (CET)` missing | Both are read, and the errors quote the column | `CallerEnvironmentTest.fileIsReadAsSavedOrItsProblemIsNamed` |
| A forbidden service level looked like a foreign device | The HTTP error names the level. A gRPC stream still has one flag for both | `CallerEnvironmentTest.refusalNamesTheServiceLevelThatTheTokenLacks` |
| An aggregator's token without an owner got "prefix count 0" | The error names both options | `ControlStateTest` |
| `import prices` ignored the dates of `supply.csv`. `validate` passed an order after the last supply | It uses them, and `validate` warns | `ScenarioCommandsTest.supplyDatesThePricesAndBoundsTheOrders` |
| `import network` named no supported format | It names both | `ScenarioCommandsTest.networkOfAnotherFormatGetsTheSupportedOnes` |
| `import network` did not note its assumptions. `fleet` ran on silently at 100%. `cluster stop` read like an error | A note, a note, and "All nodes have stopped" | None: wording |

| Page | It now says |
|---|---|
| Command line | An end follows its start. An idempotency key lasts 24 hours, and a keyed repeat prints a token again. `replay` and `merge` write `finality.csv` |
| Daily operation | An explanation names a change while its record lasts. A removal or a transfer gives a `released` event without a cause |
| Promises | What O16, O17, K6 and R11 of the frozen list say: a device's change releases fills, a recovery holds only what it recovered, and the measured gain is 114 kWh against 112 |
| Simulation, file formats, billing, OpenAPI | `unserved_kwh` includes a minimum power. A near miss of a column's name is an error. A read-only token reads billing. 100 days need a longer retention. `/readyz` needs no pause and no backlog |

| The dashboard showed | Fix | Test in `LimitDialogTest` |
|---|---|---|
| Tomorrow's outages ranked at ">999%" with red alerts, for another time than their start | A later slot in an outage that has not begun counts only with fills. Its alert is a warning, and says that it names the worst time | `plannedOutageIsAWarningAndNoCongestion` |
| Limits had no author or reason, and Remove acted on one click | A column from the record of changes, and a confirmation | `removalOfAnEmergencyLimitKeepsTheStandingOne` |
| The next limit took the last one's period, and the focus was lost | The form resets, and the focus returns | `nextLimitStartsNowAndKeepsTheFocus` |
| A token without `limits` was offered the dialog. A revoked display gave no reason | The button needs the permission, and the form gives the reason | `tokenWithoutThePermissionGetsNoDialogAndLearnsOfItsRevocation` |
| Errors used the API's field names | They use the form's | `DashboardTest` |
| A scenario's limits read "by operator". "Killed node-1" stayed. The report gave a derating as an asset's limit | "By the scenario", a message that ends after 20 s, and a column for the rating | None: wording |

## Open

A rebalance at a quiet time takes all machines as equal, and so undoes one made at the peak (`ClusterLoadTest.quietSampleKeepsAPlacementThatFitsTheMachines`). A quiet sample cannot tell a machine's speed,
so a fix must store the last estimate in the control state. Refusing a quiet rebalance would refuse the usual one after `add-nodes`.
