# A legal batch executed but always got 503

- **Found by** an independent test of the clients.
- **Symptom.** 4,096 long schedules got 503 on every node, and concurrent batches exhausted the heap.
- **Cause.** The whole response was built in memory, and then exceeded the 32 MiB of the token.
- **Fix.** A response with over 16,384 schedule changes is encoded in chunks of 64 KiB.
- **Test.** `HttpApiTest.answersBatchWithManyScheduleChanges` checks the streamed form. Its response is below the quota, so it does not show the 503.
- **Cost.** Such a response counts as one of the streams of the token.
- **Second test.** An independent test of the fix found that unread responses escaped the quota: 129 of them held 1.5 GiB. The retained decisions now count,
  up to three quarters of the quota, so that one response always fits. `HttpServerTest.countsWhatAStreamedBodyRetainsButAdmitsOne` failed without that.
