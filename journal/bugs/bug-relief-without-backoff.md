# Relief rounds without a trade repeated at once

- **Found by:** The fault simulation, with minimum powers.
- **Symptom:** 1 kW stayed idle while an order waited, because each round recalled the grant. A small tree sent 32 times its idle messages.
- **Cause:** A round counted as a repeat only if it had the previous round's inputs, but rounds alternate when both directions bind. The
  close of a parent's round also reset the backoff, which shared a field with that round's timeout.
- **Fix:** The inputs of both directions count together, and the backoff has its own field.
- **Test:** `ReliefBackoffTest`, which fails without the fix.
- **Cost:** After a round without a trade, the other direction waits 0.5 s.
