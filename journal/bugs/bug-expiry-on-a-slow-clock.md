# A node whose clock was behind accepted an expired token

- **Found by** a review of the project's records.
- **Symptom.** It was inferred: each node compared the expiry with its own wall clock.
- **Fix.** `ExpiryClock` takes the later of that clock and market time, on which the node's peers agree. A simulated market clock is not real time, so such a cluster uses wall clocks as before.
- **Test.** `ExpiryClockTest`. Its row with a late peer fails if only the wall clock counts.
