# Buys stayed blocked below an overload that relief had covered

- **Found by** an independent test of the engine's fixes, in a random run and 2 of 3 replays.
- **Symptom.** Three levels had negative import capacity, and firm sells covered each with 1.9 kW to spare. No buy filled for 55 s,
  and a substation kept more allowance than its target.
- **Cause.** Both limits of the substation bound, and its [relief rounds without a trade](bug-relief-without-backoff.md) repeated at once.
  A round locks its slot against releases, so the parent never got the allowance back, and kept signalling the overload.
- **Fix.** The backoff of commit `d920ea87`.
- **Evidence.** The tester's own trace was not available. Of 30,000 random runs with racing changes of limit, 11 showed this symptom
  on the commit before, and none on that commit. 560 random trials on a three-node cluster with the backoff showed none.
- **Test.** `ReliefBackoffTest` covers the cause. `ProgressChecker.checkCoveredOverloads` now checks the symptom in every slot of every
  simulation seed.
