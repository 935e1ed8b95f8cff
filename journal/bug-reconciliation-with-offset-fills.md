# A substation kept reconciling over fills that offset each other

- **Found by** `fault-check --nodes 4 --faults 6 --seed 5 --moves --tls --rate 1000 --kinds FORCED_RECOVERY,CRASH_DURING_DRAIN` with all extra workloads, once, at its fourth fault. It is **open**.
- **Showed:** 90 s after a forced recovery, one substation and four of its feeders were still reconciling.
- **Cause:** in the replayed final state, every link had synchronized. The substation's capacity in the running slot was negative in both directions, and a sale of 2,985 W on one shard
  offset purchases on the others. Neither side is curtailed in that state, and a market leaves its recovery only when no slot has an excess. `RemoteDeadlocks` skips a recovering
  parent, so no automatic move resolved it. Earlier slots were not inspected.
- **Test:** none, and no fix was tried.
