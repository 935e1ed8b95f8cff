# Fills stayed above an effective limit after a recovery lost its increase

- **Found by** an independent test of recoveries on six nodes. 55f484b curtailed the fills in its one run.
- **Showed:** a forced recovery lost the end of a derating to 0 kW at a substation with a margin. Its feeders, in another cell, had since bought 7 kW and sold 3 kW.
  3 kW of net import stayed, the substation kept reconciling, and its status showed no excess. Repeating the derating gave a new `effective` version.
- **Cause:** a market looked for an excess only after a capacity had fallen, and here the flow had risen instead.
  The curtailments waited for each other, and a market resumed beside such a deadlock only if the flow fitted its confirmed capacity.
- **Fix:** a recovering market looks for an excess on each tick. It also resumes beside a deadlock above its confirmed capacity, if the flow fits its allowance
  and every child is told to curtail or to stop its sales in that row. The ordinary joint curtailment follows.
  A first version left the check due after the recovery. That deferred a sibling's curtailment for good in 2 of 1,500 random runs.
- **Test:** all five cases of `RecoveryTest.fillsThatReliedOnALostLimitIncreaseAreCurtailed` fail without the fix.
- **Measured:** of 1,000 random rollbacks that lose a limit increase, 67 never resumed before, and 14 of those still do not.
  In the ticks checked, no fill rose in a row above its confirmed capacity.
- **Cost:** other slots trade while the excess waits for its curtailment, which may need a move. The status shows the excess, and stays `effective` until the next change.

## Open: the substation also loses its allowance

If the root, the substation and one of its feeders recover together, the substation can stay above its allowance, so it never resumes.
The overload stays, and the root shows no excess. A fix needs joint curtailments and moves among recovering markets, and was not tried.
An independent test of the fix saw the same stall without a recovering feeder, in 12 of 12 trees. There the root showed the excess.
Expected failure: `RecoveryTest.fillsAreCurtailedAlthoughAFeederRecoversWithTheSubstationThatLostItsAllowance`. It fails in the same way without the fix above.
