# An upgrade under load overpaid the supplier

- **Found by** an independent test of the operator's tools.
- **Symptom.** After an upgrade from `55f484b` while devices traded near a tranche edge, the supplier got £0.90 for a slot that cost £0.30. The supply spread lacked the difference.
- **Cause.** That release paid the supplier on the slices, and the next round took back the excess. The upgrade treats every slot as republished, in which no round corrects
  anything. Trades between the restart and the root's first signal were not corrected either.
- **Fix.** `UpgradeCorrections` notes each feeder's payment without its slice's cost. When a round has measured the import, the feeder sets the payment to that plus its part of the merit-order cost.
- **Rejected.** Continuing the old rounds' corrections left 69 of 300 random states wrong: between shards, the measuring ends before the loads are balanced.
- **Test.** `ReleasedStateTest.supplierGetsTheCostOfTradesThatRulesVersionTwoHadNotBalanced`. Of 300 random states that `55f484b` wrote on one to four shards, 129 paid the supplier
  wrongly before the fix, including the test's three, and none after it. With a trade just after the restart, those were 131 and none.
- **Cost.** One number for each feeder and open slot, for the first rounds after an upgrade.
- **Limit.** A slot keeps the old payment if it closes or gets a new curve before that round, or if the old release was still balancing a republication of it.
  The first two cases overpay the test's three states by 5p to 32p. `supplierGetsTheCostOfASlotThatClosesDuringAnUpgrade` and
  `supplierGetsTheCostOfASlotThatIsRepublishedAfterAnUpgrade` are expected failures. The third case has no test.
