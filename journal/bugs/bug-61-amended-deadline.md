# `order amend --deadline HH:mm` ignored the start

- **Found by** an independent test of the clients.
- **Symptom.** The deadline fell before the start of the order, and the call failed.
- **Cause.** `OrderCommand` knew only a start that was given as an option.
- **Fix.** It defaults to the start of the live order.
- **Test.** `OperatorCommandsTest.amendedDeadlineFollowsTheStartOfTheOrder`. It fails without the fix.
- **Cost.** None.
