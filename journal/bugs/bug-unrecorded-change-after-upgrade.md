# After an upgrade, `cluster load` undid a change that had no record

- **Found by** an independent test of upgrades.
- **Symptom.** On an earlier release, an operator raised a base load from 1 to 15 kW. After the upgrade, `cluster load` of the unchanged scenario
  restored 1 kW without a warning, and a 20 kW feeder sold 18.3 kW. From 55f484b that took 8,400 later changes on the shard, and from 1a2d0ab none.
- **Cause.** The upgrade derived the change times from the change records alone. 55f484b evicts records, and 1a2d0ab has none.
- **Fix.** When a shard loads a snapshot of an earlier release, each stored base load, supply, limit and margin that still has no change time takes
  the snapshot's market time. A period without a stored value takes none. This release keeps change times apart from the records, and evicts none.
- **Corrected.** A record of 55f484b ends at the start of its last period. The first fix gave the rest of that period the later time, and `UpgradeTest` failed.
- **Rejected.** The time of the last evicted record. It is no bound for a market that has moved in, or for a value that 55f484b took over from 1a2d0ab.
- **Tests.** `UpgradeTest.valueWithoutAChangeRecordSupersedesARowFromBeforeTheUpgrade`, which fails without the fix, and two cases of `ChangeLedgerTest`.
  The original case now sells 4.8 kW from either release, and the load names both rows and exits with 1.
- **Regression.** An independent test of reloads found that the fix also skipped due rows of an unchanged scenario: 24.65 kW sold under a derating to 5 kW,
  and a wind drop had no effect. An inferred time is now stored apart from the recorded ones, and supersedes only a row that could lift a restriction
  (`Relaxations`). That case now sells 3.4 kW. `UpgradeTest.assertOnlyRestrictionsApply` fails without the repair.
  It also showed that the Java client threw when it skipped a limit row with only one direction, which is fixed.
- **Cost.** A loaded value without a record looks like an operator's. A row from before the pause that relaxes it, or changes a base load, is skipped with a warning
  until it gets a later time (expected failure `dueRowMayRaiseAnUnrecordedLimitOfAnEarlierRow`). A row that restricts undoes an operator's unrecorded relaxation without one.
- **Open.** On 55f484b a market left a shard, was changed, lost that record by eviction and returned. The first shard's older record then hides the change, and a rerun
  undoes it (`staleRecordOfAReturnedMarketAllowsNoRelaxingRow`). No fix was tried: a record does not say whether it precedes the return, and ignoring the records
  of every moved market would skip more due rows.
- **Limit.** A change that left neither a record nor a value is still undone: a removed limit (expected failure `rowDoesNotRestoreALimitWhoseRemovalHasNoRecord`), a margin of 0, and on 1a2d0ab a base load of 0, which it stores
  like a gap. By reading, a market that is between two shards in the final snapshots has only its records.
