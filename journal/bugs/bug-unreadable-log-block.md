# An unreadable block stopped a shard after a cell's restart

- **Found by** reading the fix for [unreadable blocks](bug-unreadable-block.md).
- **Symptom.** All three nodes restart, and 4 KiB of one node's last log file fail with `EIO`. That replica waited for running peers, and they waited for its report.
- **Cause.** A damaged replica gives up its log only for one that is as complete. To find its own last entry it read the whole file, so any unreadable block left that unknown.
- **Fix.** `SegmentTail` reads backwards, block by block, and stops at the last header. With the first block unreadable, three real nodes were healthy after 6 s. Before, they still waited after 72 s.
- **Test.** `SegmentTailTest`.
- A block that holds the last header has [its own fix](bug-hidden-log-end.md).
