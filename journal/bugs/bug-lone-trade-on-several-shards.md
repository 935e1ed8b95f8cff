# A lone trade had the wrong price on several shards

- **Found by** an independent test of money, and again by a later one.
- **Symptom.** The only order on an idle tree paid £2.65 instead of £0.65, a cancel got £0.83 of £1.40 back, and a limit order on a small shard filled in steps for minutes.
- **Cause.** A shard has only its share of each tranche, and rounds gave what they saved to the supply spread.
- **Fix.** [Rebates and requests for depth](../supply-rebates.md).
- **Test.** `LoneTradePropertiesTest`, `RebateTest`, `TradeValueTest.cancelOfTheOnlyFillIsRefundedWhatWasPaid` and `QueueDelayTest`.
- **Cost.** A decision's amount is no longer the last word on a fill, and a cancelled order can stay live for up to 15 s. Supply signals and reports have five more fields.
