# Settlement lacked the trades that were lost with a departure

- **Found by** a tester of [bug 15](bug-15-forced-recovery.md)'s repair. A second reading of that repair and another tester found the last four rows.
- **Showed:** a fill survived on the destination, but settlement was -£2.90 instead of £0.10 after its cancel.

| Cause | Fix | Test |
|---|---|---|
| The recovered source settled the rows of its outdated copy, while the destination had subtracted the real ones | The destination keeps an `ImportReceipt` with those rows until every replica of the source has the departure. The recovery plan carries them, with the rows of slots that closed in between | `LostMoveSettlementTest.tradeThatWasLostWithADepartureIsSettled`, `MoveDriverTest.aRecoveredSourceSettlesItsLostTradesOrReportsAGap` |
| Where rows cannot be recovered, queries and `replay` gave the incomplete sums without a word | The period is refused, and `replay` exits with 2 | `LostMoveTest.settlementThatLacksATradeIsRefused` |
| A market that passed through the recovered shard and then moved again left no trace, so nothing reported its lost trades | The receipt outlives the market's stay. The census is taken whenever any market has a later move than the shard | The same test, with shards `4 2` |
| A market that passed through without an event was reported as incomplete, and failed the audit | The receipt has the event counts at both ends of the stay | `LostMoveSettlementTest.marketThatPassedThroughTheCellWithoutAnEventLosesNothing` |
| A supplier's correction has no event, so its loss went unnoticed | The receipt's rows are settled in any case. Without them, a hash of the ledger's totals shows the loss | `DepartureLossTest` |
| Until its first entry, a recovered shard answered queries from its outdated copy | It answers `UNAVAILABLE` | `LostMoveTest.recoveredShardAnswersNoQueryFromAnOutdatedCopy` |

The tests of the first row and the last two were seen to fail without their fixes.

**Cost.** A move takes one more entry on the destination, which holds the markets' open ledger rows for about a second, or until a dead replica of the source is
replaced. More recoveries need every shard's leader before they decide or answer anything.

**Open.** A market that both entered and left in the lost entries has no known starting ledger, because its earlier source has discarded the package.
Its period is refused, not repaired. [The manual](../short-manual.md#forced-recovery) lists the other such cases.
