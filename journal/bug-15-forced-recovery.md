# What a restore or a forced recovery forgot

All were found by a review of the project's own records.

## Fixed

| Showed | Cause | Fix | Test, which failed without the fix |
|---|---|---|---|
| A market that had moved within an intact cell was unreachable until a restore | The control shard had lost the move | The census assigns a market to the only shard that has it | `LostMoveTest.moveWithinAnotherCellIsRepaired` |
| A second restore could accept a cursor of the first | Both took the next epoch number | An epoch skips a random count of numbers, seeded by its first entry's stamps | `RestoredEpochsTest` |

Positions stay 64-bit numbers whose low 52 bits are the offset, because released clients rely on that. That leaves 11 bits, so two first restores still
share a number in 1 of 597 cases, and later ones more often. The stale cursor must then also fall on a record boundary. No exact fix fits, since the restores cannot know of each other.
A shard now has room for at least 255 recoveries instead of 2,047.

## Open

- **A move into the recovered cell.** The market's state was only on the lost disks, since the source drops it after the move. The status reports it.
- **A move out of the recovered cell.** Source and destination both hold the market. The status reports it, and `LostMoveTest` has an expected failure. Dropping the
  recovered copy is not enough: it has already raised its message versions at the parent, which then ignores the intact copy.
- **A child in a cell that the control state has lost too, and that is cut off.** No surviving record names it, so nothing can wait for it.
- **`after=N` on a device's events.** A sequence has no room for an epoch, and must stay gapless.
