# A cursor inside a record got status 500

- **Found by** an independent test of the clients.
- **Symptom.** A well-formed cursor of another cluster got 500 and a stack trace in the log, or `INTERNAL` on the gateway stream.
- **Cause.** Unary calls turned `INVALID_ARGUMENT` into `InvalidInputException`, and subscriptions into an internal error.
- **Fix.** Both use `ClientException.toException`, and the gateway stream has one translation of failures. The status is 400 or `INVALID_ARGUMENT`.
- **Test.** `NodeAccessTest.cursorInsideARecordIsBadInput` failed before.
