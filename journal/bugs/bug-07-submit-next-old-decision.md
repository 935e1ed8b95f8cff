# `submitNext` returned the old decision of another writer

- **Found by** an independent test of the clients.
- **Symptom.** An amendment to 10 kWh was `Decided`, while the market kept 40 kWh.
- **Cause.** Another writer had used the cached sequence for an equal command, so the market saw a repeat.
- **Fix.** `DeviceSequencer` reads the sequence from the leader for each command, and adds a random 35-bit submission id, which the decision
  stores. An equal command with another id is a payload conflict, and takes a new sequence. The lookup alone left two concurrent writers with one
  decision. Renumbering after a repeated decision was rejected: after a retry by the client or a gateway it would execute twice.
- **Tests.** `GridClientTest.executesACommandThatEqualsAnEarlierOneOfAnotherWriter` and `ConcurrentWritersTest`. Each failed before its fix.
- **Cost.** One batched, linearizable lookup for each `submitNext`, which `fleet` uses. It was not measured. Such a command is 6 bytes longer, and
  its decision 7. A node of 0.1.0 drops the id, so a retry that spans that node's upgrade would execute again: upgrade the nodes before the client.
