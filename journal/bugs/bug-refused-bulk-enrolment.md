# A refused bulk enrolment left 2,048 devices enrolled

- **Found by** an independent test of the clients.
- **Showed:** a list whose last home had too many devices passed the dry run, got 400, and left its first part enrolled.
- **Cause:** `BulkEnrolment` cut a feeder's list into parts of 2,048, and the dry run checked each part against the stored state alone.
- **Fix:** a home's devices stay in one part. The dry run returns each feeder's remaining room, against which the client sums the parts.
- **Test:** `RepeatedChangeTest.bulkEnrolmentThatOverfillsAHomeEnrolsNothing`, which failed without the fix. The feeder's limit of 131,072 devices has no test.
- **Still open:** the dry run does not predict a refusal for lack of memory.
