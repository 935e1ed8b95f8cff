# A relief lock delayed the other homes of its feeder

- **Found by:** An independent test of the relief fixes.
- **Symptom:** While one home's cancel waited for a relief round, each command of its neighbours through the same node took 0.55 s, and a
  `sequence_gap` 7 to 8 s. The locked home was told that its feeder was moving.
- **Cause:** The shard answered a lock with `moving`, and the client holds a whole feeder's commands for that.
- **Fix:** The answer also has `device_locked`. The client then holds only that device's commands, and a timeout names the lock.
  A client that knows only `moving` still retries.
- **Test:** `LockedDeviceTest`. Both cases fail if the client ignores the field.
- **Cost:** One field in `UndecidedCommand`.
