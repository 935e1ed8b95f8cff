# A retired market kept its memory and its heartbeat

- **Found by** a review of the project's records (K72).
- **Symptom.** A retired feeder kept 81 KB of slots at both ends of its link, two messages a second in each direction across shards, and its part in every clearing and supply round.
- **Cause.** [A retirement](../network-changes.md#retirement) was an outage without an end.
- **Fix.** One horizon after its retirement, a feeder with no device row, open posting, unreported period or load of its own marks its summary as settled. Its parent keeps its money totals,
  drops the link, and answers with a notice. The feeder is then replaced by a copy with two slots that no tick visits. The copy has the closed slots of the ledger, the record of changes and
  [the archived devices](bug-removed-devices-leak.md). It is still a `Market`, so queries, snapshots and moves have no second path.
- **Lost entries.** A parent that has the link again signals, and the copy answers with its last header. A feeder that has lost its retirement is adopted like a former child after a lost switch.
- **Also found.** A retirement released a restored device at a cancel's price if its owner had once removed it. It is now refunded what it paid (`ForcedReleaseTest.retirementRefundsADeviceThatItsOwnerHadOnceRemoved`, which failed without that).
- **Tests.** `NetworkChangeTest.retiredMarketSendsNothingOnceItsSlotsHaveClosed` was an expected failure. `RetiredFeedersTest` covers money, restarts, moves, lost messages, and nine rollbacks.
- **Cost.** New fields in engine format 5, and one kind of message. The parent divides the feeder's supply share, that of a 1 W rating, a round trip before the feeder's shard gives it up.

| Option | Verdict |
|---|---|
| Delete the market | Rejected. Its devices' records, its ledger and its record of changes must stay readable, and a restored parent must get an answer |
| Store its encoding, and decode it for each query | Rejected on paper. Every list of markets, and each tick's loops, would need a second path |
| **A copy with two slots** | Built |

## Open

A retired substation or supply point keeps its slots, about 54 KB, and a substation its heartbeat (`NetworkChangeTest.retiredSubstationSendsNothingOnceItsSlotsHaveClosed`).
The same steps fit a parent without children, but a feeder that has lost its detachment needs a parent that can adopt it and curtail its revived fills. A detached parent would have to
grow its slots again and rejoin its own parent, with no recovery epoch of its own. That was not built.

A retired market still counts towards a shard's 16,384 markets, and keeps its entry in the routing table.
