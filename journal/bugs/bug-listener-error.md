# A listener's `Error` repeats events

- **Found by** an independent test of the clients.
- **Symptom.** A `subscribeEvents` listener throws an `AssertionError` once, at event 3 of 4. It gets 1, 2, 1, 2, 3, 4, and `getCompletion()` stays
  open. With a `RuntimeException` the subscription fails, as documented.
- **Cause, by reading.** `EventSubscription.deliverEach` catches only `RuntimeException`. gRPC cancels the call, which reopens at the batch's
  start. `QuoteSubscription.deliver` and `Session.complete` have the same catch.
- **Fix.** All three also catch `Error`.
- **Test.** `GridClientTest.failsTheSubscriptionWhenAListenerThrowsAnError` failed without the fix.
