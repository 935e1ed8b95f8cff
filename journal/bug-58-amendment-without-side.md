# An amendment without `side` was refused

- **Found by** an independent test of the clients.
- **Symptom.** `side_changed`, while the placement of the sell was in flight.
- **Cause.** The route found no order and sent a buy, which arrived after the placement.
- **Fix.** It answers `sequence_gap` if the device had not reached the amendment's sequence when its side was read.
- **Test.** The reproduction passes with the fix. There is no regression test, because the race has no deterministic trigger.
- **Cost.** Such an amendment must be repeated.
