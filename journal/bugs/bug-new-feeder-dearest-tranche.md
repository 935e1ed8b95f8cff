# The first order of a new feeder bought the dearest tranche of the running slot

- **Found by** `HttpApiTest.countsCommandsAndCurtailmentOnce`, which hung in some runs after the fix of bugs 17 to 19.
- **Symptom.** The order bought 3.5 kWh at once in the running slot, although cheaper slots were free.
- **Cause.** Until its first share, a feeder prices every slot at the last tranche. The running slot came first among equals, and did not wait for depth.
- **Fix.** Without a share, the running slot waits too.
- **Test.** `DelayedTradeTest.firstOrderOfANewFeederWaitsForTheCheapSlot` failed in 6 of 13 cases without the fix.
- **Cost.** Such an order starts up to 3 s later.
