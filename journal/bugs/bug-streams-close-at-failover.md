# Device streams closed at a change of leader

- **Found by:** An independent test of the clients.
- **Symptom:** Up to 1,927 of a token's 3,000 device streams closed when their shard's leader was stopped.
- **Cause:** Their polls reached the new leader together. It refuses a token's queries beyond 1,024, and a stream ended at any refusal.
- **Fix:** After an overload, a stream sends a heartbeat and polls again within 0.8 s.
- **Test:** `EventStreamTest`, which fails without the retry.
