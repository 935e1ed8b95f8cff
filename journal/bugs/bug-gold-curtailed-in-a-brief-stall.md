# A brief stall cost gold

- **Found by:** The mixed simulation with `SELLS,PART_SLOTS,DERATINGS,MEASUREMENTS` in every seed and no message faults: 3 of 2,500 seeds failed `FEEDER_CURTAILMENT_ORDER`. A stricter, temporary check found a fourth, for an ancestor's limit.
- **Symptom:** A feeder curtailed a part-slot gold fill, and kept a lower level's whole-slot one that a grant would have freed a moment later.
- **Cause:** A link is stale 1.5 s after its last echo, which one slow shard or a change of leader exceeds. A feeder that found its own link stale, or was told of a stale sibling, gave up the grant at once.
  It also recorded a denial, which lasted for the whole curtailment. The simulation's check excuses this in seeds with message faults, and so had hidden it.
- **Fix:** `GrantStall` lets a waiting curtailment give up only after its grant has been unreachable for 3 s. Unlike the timeout of 0.3.0, it does not run while every market is reachable.
- **Tests:** `CurtailmentOrderTest.goldWaitsForAMarketThatIsCutOffBriefly`, whose four cases failed without the fix, and `MixedSimulationTest.briefStallCostsNoGold` with the three seeds.
- **Cost:** During a longer partition, the part of a derating that only such gold can give takes 3 s longer. One more value in a feeder's state.
- **A recorded case:** A tester's history with moves had 1 such event in 616 curtailments of silver and gold. A replay showed that the feeder had waited for its pledge, until its shard's clock jumped by 2.1 s and its link was stale.
  The import of a market makes such a jump. The two earlier records were not replayed.
- **Still open:** a history of `7ba0f5d6` under load had five such changes in about 4,800 curtailments of silver and gold. They fell in a partition between cells, in a drain with a kill, in the fault that delays an operator's call, and just after a restore.
  Each may have lost its grant for over 3 s, after which gold is the only safe cut. None was replayed.
