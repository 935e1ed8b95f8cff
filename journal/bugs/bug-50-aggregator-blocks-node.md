# One aggregator blocked health checks, or stalled a node

- **Found by** an independent test of the clients.
- **Symptom.** With 300 requests for long event pages, `/healthz` and operator calls timed out. A cursor of 3.6 MB stalled a node.
  Large batch responses exhausted the heap (see [bug 51](bug-51-large-batch-response.md)).
- **Cause.** All parsing and encoding waited in one queue for two workers. A cursor was parsed whatever its length.
- **Fix.** `FairExecutor` gives each token other than an operator's one position in that queue. The length of a cursor is checked first.
  A page or stream message ends after 100,000 schedule changes: with five-minute slots, 1,000 events could exceed the quota on every attempt.
- **Tests.** `HttpServerTest.backlogOfOneTokenDelaysNoOtherCaller` timed out without the fix. `EventSelectionTest.refusesALongCursorBeforeParsingIt`
  and `ChangeBudgetTest` test the bounds themselves; an independent test reproduced the page that exceeds the quota on a cluster.
- **Cost.** One token uses one HTTP worker instead of two. That was not timed.
