# A relief lock outlasted a partition by 10 s

- **Found by:** The fault simulation, with seed 18780 of the standard workload.
- **Symptom:** A home's command was still deferred after the faults had healed.
- **Cause:** A link holds one request, so a parent sends no close behind an unanswered purchase, and it never sent one later. A substation that could not
  pass the late purchase on kept its feeder's locks until its own timeout.
- **Fix:** The parent keeps such a child as a participant, and closes its round when the answer arrives.
- **Test:** `ReliefLockTest.lockEndsAtOnceIfALatePurchaseIsDropped`, which fails without the fix.
- **Cost:** One message after such a partition.
