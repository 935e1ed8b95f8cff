# An unreadable end of one log stopped a shard after a cell's restart

- **Found by** reading the [earlier fix](bug-unreadable-log-block.md).
- **Showed:** all three nodes restart, and a failed read hides the last header in one log. That replica waited for running peers, and they waited for its report.
- **Cause:** a log with a hidden end had no position at all, so no peer's log was as complete.
- **Fix:** the last readable header is a lower bound, as it is before a block of wrong bytes. With one damaged disk, the other two have every committed entry, so the replica recovers if a peer has reached that bound.
  It still waits where the peers suggest a second fault: one is empty, or over 64 KiB are hidden and their logs end over 64 entries apart.
- **Tests:** `UnreadableFileTest.groupRestartsAlthoughAFailedReadHidesTheEndOfOneLog`, which timed out without the fix, `PeerLogStatesTest` and `SegmentTailTest`.
  Real nodes, one with `EIO` on all log files of a shard until their quarantine, were healthy 13 s after a kill of the cell, in one run.
- **Cost:** with a second fault, an old disk on one peer, entries can be lost that begin in the unreadable bytes and that the other peer lacks. The quarantine keeps them.

No rule avoids both the wait and that loss. A peer that never received an entry looks like one that was rolled back to before it, and the only other witness is unreadable.

## Still open: a peer that was down

A tester stopped one real node for 900 commands and a further 20 s, restarted the cell, and gave another node `EIO` on that shard's log. The shard had no leader after 90 s, although only one disk was damaged. That is one run. In another, a shard without orders recovered.
The lagging peer suggests a second fault, so the replica waits. Without that rule, a damaged log that is ahead of both peers would be replaced, so the rule stays.
`UnreadableFileTest.groupRestartsAlthoughOneLogIsUnreadableAndAPeerWasDown` is an expected failure, and passes if no peer is stopped early.
