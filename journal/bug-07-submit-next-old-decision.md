# `submitNext` returned the old decision of another writer

- **Found by** an independent test of the clients.
- **Symptom.** An amendment to 10 kWh was `Decided`, while the market kept 40 kWh.
- **Cause.** Another writer had used the cached sequence for an equal command, so the market saw a repeat.
- **Fix.** `DeviceSequencer` reads the sequence from the leader for each command. Renumbering after a repeated decision was rejected: after a retry by the client or a gateway it would execute twice. Equal commands that two writers submit concurrently can still share one decision.
- **Test.** `GridClientTest.executesACommandThatEqualsAnEarlierOneOfAnotherWriter`. It fails without the fix.
- **Cost.** One batched, linearizable lookup for each `submitNext`, which `fleet` uses. It was not measured.
