# A shard had no leader after a forced recovery

- **Found by** `fault-check --faults 100 --seed 5 --moves --tls` with all extra workloads, once, on saturated cores. Its logs were lost, so the causes below match its symptom but are not proven to be that run's.
- **Showed:** the control shard had no leader 90 s after a forced recovery.
- **Cause:** the survivor adds its peers by joint consensus, and steps down if they are silent for 1.4 s. SOFAJRaft 1.4.1 then checks the old membership, which has no
  other node, and records `Long.MAX_VALUE` as its last contact with a leader. It never campaigns again, and refuses its vote to the peers' shorter logs.
- **Second cause:** a peer counts as caught up within 64 entries, so its log may not name the survivor yet. The library refuses a pre-vote to such a candidate, for example after the survivor restarts.
- **Fix:** the only old member does not step down, since no other replica could lead. A replica without a leader grants a pre-vote to an unknown candidate whose log is longer.
- **Tests:** both of `GrowthElectionTest` fail without the fix. On real processes, the peers got SIGSTOP for 9 s as the survivor wrote the joint entry.
  That shard had no leader 35 s later in two of two runs before the fix, and the cluster was healthy within 10 s in three of three after it.
- **Cost:** such a survivor reports itself as the leader, with unresponsive members, while it cannot commit.
