# A derating curtails bronze while a cancelled order's release waits (open)

- **Found by** an independent test of prices, as a lead.
- **Symptom.** Gold cancels across a tranche edge, and its substation is derated within a second. Bronze on another feeder is curtailed, although it fits once the release is complete.
  That happened in 179 of 300 random simulations. Bronze booked its energy again in all of them.
- **Cause, from reading.** The release waits up to 3 s for depth, and the curtailment starts after 0.75 s. Until then, the parent counts the cancelled fill as gold.
- **Test.** `QueuedFillPriceTest.deratingWhileAReleaseWaitsCurtailsNoBronzeThatFits` is an expected failure. The same case passes without a tranche edge.
- **Fix.** None was attempted.
