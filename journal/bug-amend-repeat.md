# A repeated `order amend --sequence N` reports bad input (open)

- **Found by** an independent test of the clients.
- **Symptom.** After the order was amended again or cancelled, the same command line exits with 2 instead of printing the first decision.
- **Cause.** `OrderCommand.Amend.createFields` rebuilds the payload from the live order, also for a consumed sequence.
- **Why it is open.** An event over HTTP does not hold the terms of its command, so the CLI cannot tell a repeat from another amendment with that sequence.
- **Test.** `OperatorCommandsTest.repeatedAmendmentPrintsItsDecisionAfterTheOrderHasEnded` is an expected failure.
