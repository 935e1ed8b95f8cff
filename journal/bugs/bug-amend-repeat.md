# A repeated `order amend --sequence N` reported bad input

- **Found by** an independent test of the clients.
- **Symptom.** After the order was amended again or cancelled, the same command line exited with 2 instead of printing the first decision.
- **Cause.** `OrderCommand.Amend.createFields` rebuilt the payload from the live order, also for a consumed sequence.
- **Fix.** The decision of an amendment has its `requestedTerms` over HTTP. A repeat takes its omitted terms from there, and the market still refuses another payload.
- **Test.** `OperatorCommandsTest.repeatedAmendmentPrintsItsDecisionAfterTheOrderHasEnded`, which failed without the fix.
- **Cost.** Such a decision has up to eight more fields. A repeat reads some of the device's later events, one request each.
