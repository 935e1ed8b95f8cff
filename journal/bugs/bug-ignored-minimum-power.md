# A repeated load ignored a changed `min_power_kw`

- **Found by** an independent test of the clients.
- **Symptom.** `cluster start --scenario` on existing data exited with 0, and the devices kept their old minimum power.
- **Cause.** The scenario's hash omits the column.
- **Fix.** The load records a second hash, and refuses a file that differs in it. Changing the first would refuse every stored cluster's own scenario.
- **Test.** `OlderScenarioTest.changedMinimumPowerIsRefused`, which fails without the fix.
- **After an upgrade.** A cluster that an earlier release loaded has no such hash, and still accepted the file. The loader now compares each device with
  the enrolled one there, which costs one query for each feeder. `UpgradeTest.changedMinimumPowerIsRefusedAfterAnUpgrade` failed before that.
