# A curtailment during reconciliation briefly exceeds a limit (open)

- **Found by** an independent test of random recoveries on six nodes.
- **Showed:** in four trees, a curtailment during reconciliation exceeded an effective limit by up to 0.72 kW, for 0.25 to 1.2 s.
  2 of 1,500 random rollbacks in memory also briefly exceeded an ancestor's negative capacity. Neither observation was traced.
- **Cause of one such excess:** two feeders lose the cancels of fills that offset each other. Each curtails to its own allowance as soon as it knows it,
  without waiting for the other. Until the second does, its fill lacks the offset.
- **Test:** `RecoveryTest.feedersThatLoseOppositeCancelsStayInsideTheLimitWhileTheyCurtail` was an expected failure: 15 kW on a limit of 10 kW while the second feeder is cut off.
- **Fix:** That case passes since [allowances are rebuilt from committed flows](../rebuilding-allowances.md).
- **A later search:** The random rollbacks of `RecoveryTest` ran with 2,500 seeds each, with and without an overload by base load, and a check after every input. None of the 755 inputs with a curtailment
  raised the flow above the root's limit. Nor did 3,000 mixed seeds with recoveries, sells, deratings and part slots always on. The four runs were not kept, so they stay untraced.
