# A cursor from `now` omitted a slow shard

- **Found by** an independent test of the clients.
- **Symptom.** A resumed stream delivered 6 or 8 of 12 decisions, with no error.
- **Cause.** `EventSubscription.formatCursor` issued a cursor without the silent shard, which then started at the time of the resumption.
- **Fix.** No cursor is issued until every shard has a position. HTTP answers 503 after 8 s, and the gateway stream leaves `event_cursor` empty. Until `awaitStart` completes, Java's `getCursor` returns a marker that is refused as expired, as are the partial cursors of the last release. A start time in the cursor was rejected, because a simulated clock can step back at a restart.
- **Test.** `GridClientTest.refusesToResumeWithoutThePositionOfASilentShard` and `EventSelectionTest`. The first fails when partial cursors are issued.
- **Cost.** An HTTP stream from `now` cannot open while a shard has no leader. One from a cursor still can.
- **Second test.** An independent test of the fix found that the gateway stream then sent events without any cursor, so a client resumed from `now` and
  lost events of healthy shards too. The second fix sent `incomplete`, which is refused, and so broke the promise that the last cursor resumes.
- **Third fix.** `PositionSearch` replaces `now` with a position for every shard before HTTP or the gateway stream sends anything. If a leader is silent for
  0.25 s, its followers' highest applied position stands in. That is committed and depends on no clock, so it skips no later event.
  `GatewayStreamTest.feedThatBeganDuringTheOutageOfACellResumes` replaces the test that expected the refusal.
- **Its cost.** A follower's position can precede some past events, the more the longer it has been cut off. While no replica of some shard is reachable,
  a new gateway stream from `now` gets decisions and quotes, but its events wait. The Java client's subscriptions are unchanged.
- **Java's marker stays.** Programs call `getCursor` in their listener, often before the last shard has answered. An exception there would end an ordinary
  subscription, and a wait would block the gateway stream that brings the missing position. Withholding events would stop healthy shards while a cell is down.
  The marker loses nothing silently: a saved cursor resumes or fails with `EXPIRED`.
