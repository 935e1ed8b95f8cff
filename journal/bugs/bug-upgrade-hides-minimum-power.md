# After an upgrade, a parent did not know the minimum powers of queued orders

- **Found by** an independent test of the reservations for minimum powers.
- **Symptom.** A limit rose within 5 minutes of an upgrade from `55f484b`. Silver booked the headroom, and a queued gold order was left less than its minimum power.
- **Cause.** Summaries before format version 3 have no steps, and the feeders wrote new ones only at their next review.
- **Fix.** A market that is read from an earlier format is due for a review at once.
- **Test.** `ReleasedStateTest.goldThatRulesVersionTwoQueuedGetsItsMinimumPower` fails without the fix.
- **Cost.** One more review of each market after an upgrade, with the usual delays between markets.
