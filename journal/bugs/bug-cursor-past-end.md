# A cursor past a shard's history delivered nothing from it

- **Found by:** An independent test of the clients.
- **Symptom:** With a cursor that the cluster had not issued, a stream answered 200 and omitted one shard's events.
- **Cause:** A leader cannot know that it still leads, so it answered such a position with `UNAVAILABLE`, and clients retried for ever.
- **Fix:** The first attempt starts a read barrier. Once that has confirmed the leader, a retry gets `OUT_OF_RANGE`.
- **Test:** `ShardServicesTest.retryOfAPositionPastTheHistoryIsRefused`, which fails without the fix.
