# A derating stays pending in a few simulation seeds (open)

- **Found by** `FaultSimulationTest`, as a violation of `CHANGES_BECOME_EFFECTIVE`.
- **Symptom.** With seed 113 of the standard workload on a development build, the root stayed 909 W over its capacity.
- **Cause.** Not confirmed. A parent is told to cut below zero, and lowers the target of no child. The code of bug 28 in `TargetPlanner` is suspected.
- **Test.** None yet. Seed 113 passes since an unrelated change shifted its trades, which is no fix.
