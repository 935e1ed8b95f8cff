# Buys stay blocked below an overload that relief has covered (open)

- **Found by** an independent test of the engine's fixes, in a random run and 2 of 3 replays.
- **Symptom.** Three levels have negative import capacity, and firm sells cover each with 1.9 kW to spare. No buy filled for 55 s.
- **Cause.** Not traced. A substation keeps more allowance than its target, so its parent keeps signalling the overload. A stale floor of one feeder is suspected.
- **Test.** None: the trigger is a race between three changes of limit.
