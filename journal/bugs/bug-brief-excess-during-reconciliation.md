# A curtailment during reconciliation briefly exceeds a limit (open)

- **Found by** an independent test of random recoveries on six nodes.
- **Showed:** in four trees, a curtailment during reconciliation exceeded an effective limit by up to 0.72 kW, for 0.25 to 1.2 s.
  2 of 1,500 random rollbacks in memory also briefly exceeded an ancestor's negative capacity. Neither observation was traced.
- **Cause of one such excess:** two feeders lose the cancels of fills that offset each other. Each curtails to its own allowance as soon as it knows it,
  without waiting for the other. Until the second does, its fill lacks the offset.
- **Test:** `RecoveryTest.feedersThatLoseOppositeCancelsStayInsideTheLimitWhileTheyCurtail` is an expected failure: 15 kW on a limit of 10 kW while the second feeder is cut off.
- **Fix:** none tried. A feeder does not know that a sibling's restored fill relies on its own.
