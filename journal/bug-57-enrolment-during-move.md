# An enrolment during a move got a false 400

- **Found by** an independent test of the control plane.
- **Symptom.** "Already enrolled" on the device's own feeder, in 18 of 2,593 calls.
- **Cause.** The old shard found the device on the new one.
- **Fix.** An id on the operation's own feeder is no duplicate, so the shard reports the move and the client follows it. The market list can still omit a moving market.
- **Test.** The reproduction passes with the fix. There is no regression test, because the race has no deterministic trigger.
- **Cost.** None.
