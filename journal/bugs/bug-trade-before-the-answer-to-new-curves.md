# A tranche was sold twice between a publication and its round

- **Found by** the mixed simulation, in seed 7,100,989. The README listed it as an underpaid supplier after a recovery.
- **Symptom.** Homes paid less than the merit-order cost. The root would still have corrected the supplier, from the supply spread. The recovery only delayed the rounds.
- **Cause.** A busy shard had kept an imbalance, which was cheap depth on the new curves. The curves arrived with a round, but the feeder traded before it made its offer, and only an offer guards prices.
- **Fix.** A feeder answers the first round after new curves when the signal arrives.
- **Second fault.** In seed 9,500,785 that answer fell into a new division of shares on one shard, and guarded a tree that was whole a moment later. It now needs an unchanged share.
- **Test.** `TradeValueTest.commandThatFollowsARepublicationGetsNoTrancheThatTheLoadHasUsed`, and both seeds.
- **What stays.** Trades that the root has not heard of, and a busy shard's tolerance, can still be sold again on a new curve. That is the limit in the manual.
