# Restrictions in scenario files were ignored

- **Found by** independent tests of the files and the limits.
- **Symptom.** With 8 kW of load in `base-load.csv`, or of margin in a column `margin`, a 10 kW feeder sold more than 2 kW. So it did after a
  repeated `cluster load` with a higher `margin_kw`. No command said anything.
- **Cause.** The file and the column are optional, and were looked up by exact name. The scenario's hash omits margins, and a repeated load sends none.
- **Fix.** File names match without word separators. A column with `margin` in its name is an error unless `margin_kw` exists. A repeated load
  rejects a margin above the cluster's. It does not apply it, because the operator may have lowered the margin since.
- **Tests.** `ScenarioDirectoryTest.readsFileWithAnotherWordSeparatorAndIgnoresCompanionFiles` and `rejectsMarginColumnWithoutItsUnit`, and
  `OperatorCommandsTest.repeatedLoadRejectsMarginAboveTheClusters`. Each failed without its fix.
- **Second test.** An independent test of the fix found that `base_load (1).csv`, `base_loads.csv`, a column `min_power`, and a raised margin
  at a resumed `cluster start` were still ignored, and that `marginal_loss_factor` was refused. All are corrected. `rejectsMisnamedOptionalFile`,
  `rejectsMinimumPowerColumnWithoutItsUnit` and `ignoresCopyBesideTheOriginalAndColumnOfMarginalValues` failed before that.
- **Cost.** A repeated load makes one query for each node with a margin; that was not timed. The changelog has two upgrade steps.
