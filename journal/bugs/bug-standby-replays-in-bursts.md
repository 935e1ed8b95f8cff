# Standbys replayed their log in bursts

- **Found by** the threads' CPU times in a run on 48 machines.
- **Showed:** at the peak, standbys filled their core for 4 to 16 s about once a minute.
- **Cause:** a standby resumed after a minute under 60% of load. Its replay filled the core, which began long rounds, and so the next deferral.
- **Fix:** a deferral lasts until the load has halved. [Thread priorities](../thread-priorities.md#the-standbys-deferral) has the figures.
- **Test:** `StandbyPolicyTest.defersAfterAShortPeakUntilTheLoadIsHalfOfTheLimit`.

## The fix never resumed between 30 and 60%

- **Found by** its second reader, against the promise that a standby executes again on spare CPU.
- **Fix:** a deferral also ends after 15 minutes in which the node was never busy. Long rounds count as busy, so that adds no replay to a peak.
- **Test:** `StandbyPolicyTest.resumesAfterAQuarterOfAnHourOfSteadyLoadBelowTheLimit`, which failed without the fix.
- **Cost:** at such a load, at most one replay or snapshot load in 15 minutes. It was not measured on separate machines.

A replay that is paced to the spare CPU would need no hold. It was not built: loading a snapshot cannot be paced, and takes long enough to begin long rounds.

## A standby exceeded its limit of entries during a copy

- **Cause:** the limit only started the copy, and the standby deferred until the source had written its snapshot, for up to a minute.
- **Fix:** the copy starts at three quarters of the limit. At the limit the standby executes, or finishes its download at full speed.
- **Test:** `StandbyTest.defersNoMoreThanItsLimitWhileItWaitsForASnapshot`, which failed without the fix.
- **Cost:** a third more copies of a shard whose entries take under 3.3 ms each. Dearer ones reach the limit of 15 s first.
