# A substation kept reconciling over fills that offset each other

- **Found by** `fault-check --nodes 4 --faults 6 --seed 5 --moves --tls --rate 1000 --kinds FORCED_RECOVERY,CRASH_DURING_DRAIN` with all extra workloads, once, at its fourth fault.
- **Showed:** 90 s after a forced recovery, one substation and four of its feeders were still reconciling, and filled nothing in any slot.
- **Cause:** a pending change made the substation's capacity negative in both directions, and the curtailments of a sale and three purchases waited for each other.
  Retained capacity, a joint curtailment or a move ends such a deadlock. A recovering market uses none of them, and left its recovery only when no slot had an excess.
  It also happened on one shard, so a move alone would not have helped.
- **Fix:** an excess does not prolong the recovery if its slot is deadlocked and the flow fits both the allowance and the capacity without the pending change.
  The change stays pending until the ordinary curtailment is done.
- **Test:** all four cases of `RecoveryTest.marketsResumeBesideDeadlockedCurtailments` fail without the fix.
- **Measured:** ticked on in memory, that run's final state still reconciled after 90 s before the fix. With it, all markets resumed within 0.5 s, and the excess was gone after 15 s.
  Of 1,500 random runs with rollbacks, deratings, margins and forecasts, 46 never resumed before, and none after.
- **Cost:** markets can trade in other slots while that change is pending, as they do without a recovery.
