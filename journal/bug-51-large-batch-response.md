# A legal batch executed but always got 503

- **Found by** an independent test of the clients.
- **Symptom.** 4,096 long schedules got 503 on every node, and concurrent batches exhausted the heap.
- **Cause.** The whole response was built in memory, and then exceeded the 32 MiB of the token.
- **Fix.** A response with over 16,384 schedule changes is encoded in chunks of 64 KiB.
- **Test.** `HttpApiTest.answersBatchWithManyScheduleChanges` checks the streamed form. Its response is below the quota, so it does not show the 503.
- **Cost.** Such a response counts as one of the streams of the token.
