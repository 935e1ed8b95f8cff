# An unreadable block stopped a shard after a cell's restart

- **Found by** reading the fix for [unreadable blocks](bug-unreadable-block.md).
- **Symptom.** All three nodes restart, and 4 KiB of one node's last log file fail with `EIO`. That replica waited for running peers, and they waited for its report.
- **Cause.** A damaged replica gives up its log only for one that is as complete. To find its own last entry it read the whole file, so any unreadable block left that unknown.
- **Fix.** `SegmentTail` reads backwards, block by block, and stops at the last header. With the first block unreadable, three real nodes were healthy after 6 s. Before, they still waited after 72 s.
- **Test.** `SegmentTailTest`.
- **Still so:** if the block holds the last entry's header, nothing shows whether the log is ahead of both peers, and the shard waits for an operator, as it does for a damaged log that is ahead.
  Guessing would discard the only copy in `UnreadableFileTest.onlyCompleteLogIsKeptWhileItIsUnreadable`.
