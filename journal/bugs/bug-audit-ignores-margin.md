# `audit` passed a flow inside the margin

- **Found by** the project's records.
- **Symptom.** A run that sold a node's margin passed `audit`.
- **Cause.** `FlowAudit` ignored `SetMargin`.
- **Fix.** It subtracts the logged margin from both limits, from the moment at which the market reports the change effective. Until then the lower of the
  old and new margins applies. `simulate` and every test on `TestGrid` use the same check.
- **Test.** `FlowAuditTest.findsAFlowInsideTheMarginFromWhenThatIsEffective` and `appliesALowerMarginWhileItIsPending` fail without the fix.
- **Cost.** None.
