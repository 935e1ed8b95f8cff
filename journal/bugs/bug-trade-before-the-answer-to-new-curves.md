# A tranche was sold twice between a publication and its round

- **Found by** the mixed simulation, in seed 7,100,989. The README listed it as an underpaid supplier after a recovery.
- **Symptom.** Homes paid less than the merit-order cost. The root would still have corrected the supplier, from the supply spread. The recovery only delayed the rounds.
- **Cause.** A busy shard had kept an imbalance, which was cheap depth on the new curves. The curves arrived with a round, but the feeder traded before it made its offer, and only an offer guards prices.
- **Fix.** A feeder answers the first round after new curves when the signal arrives.
- **Second fault.** In seed 9,500,785 that answer fell into a new division of shares on one shard, and guarded a tree that was whole a moment later. It now needs an unchanged share.
- **Test.** `TradeValueTest.commandThatFollowsARepublicationGetsNoTrancheThatTheLoadHasUsed`, and both seeds.
- **Third fault.** A busy shard kept its tolerance in that round too, so the other shards had the depth back when the round ended. The first round on new curves now has no tolerance.
  `TradeValueTest.busyShardKeepsNoImbalanceOnARepublishedCurve` fails without that, at five of eight phases of the round.
- **No fix exists** for a trade that the root has not heard of. Another shard has the same inputs whether or not it has happened, and may not wait. One price on the new curve is too high without that trade, and the other too low with it.
  This is the limit on shards that trade at the same time, and homes' payment is promised only while supply and base load are unchanged.
- **Window.** If a round is open at the publication, a busy shard's imbalance stays unguarded until the next, which opens as soon as that one ends.
