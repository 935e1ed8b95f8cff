# An amendment without `side` was refused

- **Found by** an independent test of the clients.
- **Symptom.** `side_changed`, while the placement of the sell was in flight.
- **Cause.** The route found no order and sent a buy, which arrived after the placement.
- **Fix.** It answers `sequence_gap` if the device had not reached the amendment's sequence when its side was read.
- **Test.** `HttpApiTest.amendmentWithoutSideWaitsForItsPlacement` runs the race 30 times, and failed without the fix. No timing can fail it with the fix.
- **Cost.** Such an amendment must be repeated.
