# A move never ended while the archive was unreachable

- **Found by** an independent test of recovery.
- **Showed:** `cluster move` still ran after 90 s, and every shard looked healthy.
- **Cause:** `MoveDriver` aborted only on a timeout. After an unreadable archive, it was restarted without a limit.
- **Fix:** that failure also aborts the move, and the markets stay on their shard.
- **Test:** `MoveDriverTest.aMoveThatNeedsAnUnreachableArchiveFails`, which failed without the fix.
- **Cost:** the operator repeats a move after even a short outage.
