# The HTTP gateway's timer ran at nice 19

- **Found by** an independent test of deployments.
- **Symptom.** On a full core, HTTP batches took a median of 72 ms instead of 46.
- **Cause.** The gateway's warm-up thread had the lowest priority, and made the client's first call. The client's timer, which flushes every HTTP command, inherited that priority.
- **Fix.** The warm-up runs at normal priority. Below the apply threads there remain only the compression's, the archive's and each snapshot's own thread, which use no shared pool.
- **Test.** `ThreadPriorityTest.requestsRunAtThePriorityOfTheApplyThreads` lists every thread of a lower priority.
