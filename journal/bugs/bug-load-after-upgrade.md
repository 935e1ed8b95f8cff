# `cluster load` skipped edits of what 0.1.0 loaded

- **Found by** an independent test of the fix of bug 8.
- **Symptom.** After an upgrade, edited prices with an unchanged `published_at` were skipped with a warning, and the command exited with 0. So was
  a shard's only forecast, with exit code 1. 55f484b applied both.
- **Cause.** A change record of 0.1.0 has no mark for a load, so it counted as an operator's change. Only skipped base load set the exit code.
- **Fix.** `LegacyRecords` recognizes a first load by the markets that its client opened.
  Its values count as rows of the load's time, so an edited row of that time applies. Any skipped row now gives exit code 1, also in a resumed first load.
  Supply or base load that equals the present value is not skipped (`OlderScenarioTest.loadIsIncompleteOnlyIfARowDiffersFromALaterChange`).
  An operator's batch of base load and other changes, which the first rule took for a load, is protected again.
- **Tests.** `UpgradeTest.loadedSupplyCanBeEditedAfterAnUpgradeAndAnOperatorsCannot`, on data that 55f484b wrote, and three cases of `ChangeLedgerTest`.
  The former expected failure used a record without a client or a response. An operator's call leaves exactly that record, so passing it would have let
  a rerun restore an older price. It now has the fields that a load wrote.
- **Second test.** An independent test of the fix found that `add-feeder` opens a market too, through the client of the node's HTTP API. An operator's
  next supply cut then counted as a load's, and a rerun undid it. Such a call no longer counts (`newFeederOfAnEarlierReleaseIsNoLoad`, which failed before).
  A rule for repeated loads was removed, because an operator's Java program that publishes forecasts in batches matched it too.
- **Third test.** The first fix gave those rows the time 0, and an older scenario then replaced newer values: 17.6 kW sold beside 15 kW of base load
  on a 20 kW feeder. They now keep the load's time (`loadOfAnEarlierReleaseSupersedesAnEarlierRow`).
- **Limit.** 0.1.0 stored no row times, so an edit of a row from before the load looks like an older file, and a repeated load looks like an operator.
  Both are refused by name, until the rows get a later time. A simulated clock that starts at the first publication is not affected by the first.
