# A switch during a recovery moves the supply curve

**Open.**

- **Found by** the mixed simulation, in seed 9,200,191 with `TRANCHES,LIMIT_PRICES,RECOVERIES,MESSAGE_FAULTS`. The supplier's final amount was £0.007 too low.
- **Cause.** A parent only widens the forecast of a child whose recovery is unconfirmed. A feeder with negative base load that is switched below that child leaves its old path at once, and lowers the new one only at the
  confirmation. That is right for headroom, but the root builds the supply curve from the same sum.
- **Attempt.** On paper only. Keeping the curve during a recovery would ignore real forecasts and publications of the rest of the tree, for as long as the operator takes. A fix needs the reported forecast beside the widened one in every summary.
- **Test.** `OpenSwitchTest.switchDuringAnUnconfirmedRecoveryChangesNoEnergyPrice` is an expected failure.
