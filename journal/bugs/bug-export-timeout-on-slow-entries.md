# An export of live orders got 503 while entries were slow

- **Found by** the tester of the peak, on a saturated cell that also curtailed a supply point, or had five-minute slots.
- **Symptom.** One scan call exceeded the gateway's 10 s, and `GET /v1/orders` discarded the whole export.
- **Cause,** read from the code. A response was bounded by its work, at up to four slices. Each slice waits for an entry, which took 0.5 to 1.2 s, and all scans share one thread.
- **Partial fix.** A response also ends after its share of 4 s among the node's scans.
- **Test.** `OrderScanCostTest.fewScansBetweenSlowEntriesRespondBeforeTheTimeout` failed without the fix, with 19.2 s for four scans. The full-size case was not run again.
- **Open.** Each scan still waits for an entry of its own, so nine scans between entries of 1.2 s exceed the timeout (`manyScansBetweenSlowEntriesRespondBeforeTheTimeout`).
  Serving several scans under one lock would lengthen the entries' wait, and was not tried.
