# An order that waits for depth can book a dearer slot (open)

- **Found by** the control of a regression test, in simulation.
- **Symptom.** A limit rises, and a queued order of 5 kWh takes its feeder's 3,166 Wh of a slot at £40/MWh. It buys the rest in a slot at £300, although the supply point has 6.3 kWh more at £40.
- **Cause.** The used-up slice quotes the next tranche, £400, until the round arrives. A pass over the queue in that interval compares that price with the order's other slots.
- **Test.** `QueuedFillPriceTest.queuedOrderTakesNoDearerSlotWhileItWaitsForDepth` is an expected failure.
- **Fix.** None was attempted. `Matcher.collectSlots` would have to rank such a slot at its cost after the round.
