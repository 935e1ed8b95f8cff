# Cancelled fills on two feeders stay firm (open)

- **Found by** an independent test of the engine.
- **Symptom.** Below a substation with 2 kW of import and no export, a fixed 5 kW sell and the buys that offset it were all cancelled, and all billed.
- **Cause.** Two markets cannot commit atomically, so they release in turns of 2 kW. A release stops at the order's minimum power.
- **Why it is open.** Every first step breaks either the limit or the minimum power, and the other side may never follow. Where the feeder's
  own opposite release would make the step small enough, a safe order exists, but `CurveBuilder` requests the whole fill. That was not attempted.
- **Test.** `MinimumPowerAllowanceTest.cancelledFillsOnTwoFeedersAreReleasedBelowANarrowLimit` is an expected failure.
