# A release timed out before its depth arrived (open)

- **Found by** seed 20,737 of `MoneyPropertiesTest`.
- **Symptom.** A home that trades alone cancels 3.4 kWh. It is refunded 21p less than the merit-order cost.
- **Cause.** The import is 13 Wh below a tranche edge, and the tree has four levels on four shards. The rounds have not brought the depth after 3 s, so the rest is released on the feeder's slice.
  Why they take that long was not traced.
- **Test.** `MoneyPropertiesTest.releaseThatNeedsSeveralRoundsIsRefundedTheMeritOrderCost` is an expected failure.
- **Fix.** None was attempted. The README lists this timeout among the known issues.
