# What a restore or a forced recovery forgot

All were found by a review of the project's own records.

## Fixed

| Showed | Cause | Fix | Test, which failed without the fix |
|---|---|---|---|
| A market that had moved within an intact cell was unreachable until a restore | The control shard had lost the move | The census assigns a market to the only shard that has it | `LostMoveTest.moveWithinAnotherCellIsRepaired` |
| A second restore could accept a cursor of the first | Both took the next epoch number | An epoch skips a random count of numbers, seeded by its first entry's stamps | `RestoredEpochsTest` |
| 1 in 597 pairs of restores drew the same number | Released clients compare the low 52 bits, which leaves 11 | An epoch also adds a random shift of up to 2^48 to its offsets, and to the `source_position` of its moves | `RestoredEpochsTest`, which needs the new methods |
| A recovery did not wait for a cell that it had never heard of | A cell opened once a majority of the control shard had stored it | It opens once every member has. A recovery also waits for a cell that was about to open | `LostCellTest` |
| A market that had left the recovered cell was on two shards | The survivor had missed the freeze | The first entry after the recovery drops the outdated copy | `LostMoveTest` |
| A market that had entered the recovered cell was missing | The source dropped its package once a majority of the destination had it | The source keeps it until every replica has the market, and reinstates it if no shard has | `LostMoveTest` |

A shard has room for at least 255 recoveries instead of 2,047.

## Lost moves

Each copy of a market, running or retained, carries the id of its last move. Ids rise, so the highest is the newest, whatever the control state has lost.

| Option | Verdict |
|---|---|
| A move waits for all six replicas | It would pause markets whenever one node dies during a move |
| Drop the outdated copy when a later census finds it | Too late: it has raised its message versions at the parent, and acknowledged orders and deratings |
| The recovered leader proposes nothing until it has the census | Chosen. The outdated copy never sees an input |

A reinstated market has lost entries while its neighbours have not, so it synchronizes with the peers on its own shard too. So does a market that is imported
a second time. A move that was running at the loss ends as failed, and the same rules then find its markets.

The first version answered `unknown_device` for the seconds before a reinstatement. A leader now compares its markets with each routing table, and answers
`moving` while one is absent.

A tester then lost a fill together with the departure. The destination kept the fill, but each shard settles only its own postings, so settlement was -£2.90 instead of
£0.10, the fleet's stream skipped an event, and nothing reported it. An exemption that the first version gave the audit had hidden the same gap, and is removed.
The source now compares its event count with the destination's at the arrival. If they differ, the status, the audit and subscriptions report it.

**Cost.** After a recovery of the control shard, or one that missed a move, a recovered shard decides nothing until every shard has a leader; before, it queued orders.
A new cell does not open while a member of the control shard is down. A source holds a departed market's encoding for about a second longer, or until a dead
replica of the destination is replaced.

## Open

- **`after=N` on a device's events.** The request of a client that saw the lost event N equals that of one that saw the reissued event N, so a node must refuse both or neither.
  Skipping sequences would separate them, but clients rely on gapless ones. The cursor `N@TIME` is exact.
  `RestoredCursorTest.plainSequenceDoesNotSkipAReissuedEvent` is an expected failure.
- **A survivor that runs from an old copy of its disk** can lack a cell or a market that it had once stored. A missing market is then reported, and needs a restore.
- **The events that were lost together with a departure** are absent from subscriptions and `fills.csv`, which both say so. [Their settlement](../recovery-epoch.md) is repaired.
