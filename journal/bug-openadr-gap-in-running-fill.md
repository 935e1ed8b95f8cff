# OpenADR showed 0 kW for a second of a running fill

- **Found by** an independent check of a record of client requests.
- **Symptom.** Just after an amendment or a scan of the order, the first interval had a limit of 0 kW for 1 s, in 9 of 10 polls.
- **Cause.** A trade trims a running fill to start at the next whole second. The intervals start at the previous one.
- **Fix.** The first fill of an order that has delivered energy counts as running if it starts within 2 s, inside a slot. At a slot boundary a
  trimmed fill cannot be told from a new one, and the limit stays 0 kW for that second, which sells no headroom twice.
- **Test.** `EventJsonTest.runningFillThatWasTrimmedToTheNextSecondHasNoGap` failed without the fix.
