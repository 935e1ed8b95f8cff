# A switch during a recovery moved the supply curve

- **Found by** the mixed simulation, in seeds 8,614,746, 9,200,191 and 9,601,783, the last two with extra features.
- **Symptom.** The supplier's final amount was wrong, by up to £0.07. The root's base load rose by 3 kW with each transfer of a feeder whose own was −3 kW, and stayed there until the recovery was confirmed.
- **Cause.** A parent only widens the forecast of a child whose recovery is unconfirmed. A transfer took the feeder out of that forecast on the old path, but on the new path it only sent a summary, which could not lower it.
- **Fix.** The transfer also adds the feeder to the forecasts on the new path.
- **Wrong guess.** That the widened sum was right for headroom, and prices needed a second forecast. The error accumulated, which showed that the sum itself was wrong.
- **Test.** `OpenSwitchTest.switchDuringAnUnconfirmedRecoveryChangesNoEnergyPrice` failed before.
