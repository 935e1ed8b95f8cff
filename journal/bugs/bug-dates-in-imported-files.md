# Two-digit years were refused, and an import kept an unrelated day

An independent test that followed the manual found both.

- **Two-digit years.** `15/01/30 18:00` was refused even with `--date-order`, because `TimeParser` tested the year first. The option now states that the year is last.
  `CsvTableTest.twoDigitYearNeedsTheDateOrder` failed without the fix.
- **The unrelated day.** `import sessions --network` kept the imported network's day of base load beside the sessions' days, so a scenario spanned 735 days, and `simulate` ran for over 400 s instead of 6.
  `SessionScenario` now keeps the base's days only if it has supply, events or orders. `SessionImportTest.networkWithoutSupplyOrOrdersGetsOnlyTheDaysOfTheSessions` failed without the fix.
