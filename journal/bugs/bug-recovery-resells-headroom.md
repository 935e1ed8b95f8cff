# A recovery revived or resold headroom before its confirmation

- **Found by** a review of the project's own records, and by an independent test of the operator's tools.
- **Showed:** a lost forecast or switch gave 66 kW on 40 kW, and a lost outage firm fills, all before any confirmation. The runbook resumed trading before aggregators could learn which fills were lost.
  A fill whose cancel was lost read as firm on headroom that had been sold again, and its excess stayed while a sibling was cut off.
- **Cause:** the hold applied only inside the recovered markets, and one confirmation both accepted the tokens and resumed trading.
- **Fix:** [five rules](../recovery-hold.md), and `confirm-recovery --tokens-only`, which the runbook puts before the aggregators' read.
- **Tests:** `TreeStructureTest`, `RecoveryTest.feedersThatLoseOppositeCancelsStayInsideTheLimitWhileTheyCurtail`, `RecoveryConfirmationTest`, `RecoveryCommandsTest`.
- **Cost:** see that entry.
