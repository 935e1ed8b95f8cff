# A fill that waited for depth in the running slot lost its headroom

- **Found by** a review of the promise that no fill waits in the running slot, which [a fix](bug-34-supplier-payment.md) had narrowed.
- **Symptom.** A home got 2,000 of 3,500 Wh, although all had fitted at its command.
- **Cause.** The fill waited because more power could make up for it, but a later order took that headroom.
- **Fix.** The feeder reserves that power until the order's next fill or its timeout.
- **Test.** `SliceValueTest.fillThatWaitsInTheRunningSlotLosesNoHeadroomToANeighbour`, which fails without the fix.
- **Cost.** The reserved headroom is idle for up to 3 s.

## A higher rank on another feeder

- **Cause.** A parent recalls unsold allowance, and the reservation is no sale. The feeder learned of that only through a target that already forbade the fill.
- **Fix.** A feeder reads a signal's target before it adopts the signal. If that recalls reserved headroom, the waiting fills execute first, on the slice. To the parent
  that equals a signal that arrived later. A signal that orders a curtailment or stops sales takes effect at once.
- **Rejected.** Keeping the allowance above the target until the round ends would delay deratings, and could use a grant that is meant for relief.
- **Test.** `SliceValueTest.fillThatWaitsInTheRunningSlotLosesNoHeadroomToAnotherFeeder`, which was an expected failure.
- **Cost.** Such a fill pays the slice's next tranche, inside its limit price, as after a timeout.
- **On a cluster,** the home got 2 kWh before the fix, and 3.5 kWh after it.

## A recall of the margin ended the wait

- **Found by** an independent test of that fix.
- **Symptom.** A bronze order on another feeder made a waiting gold fill pay £1.44 instead of £0.24.
- **Cause.** A reservation has a margin for the timeout, and the parent grants only the requested power. The missing margin counted as a recall.
  A retry also checked the margin again, and without it filled at once. So did the only order of an idle network, which paid £4.18 instead of £1.20.
- **Fix.** Only a recall of the power that the fill needs now ends the wait, and a fill that already waits needs no margin.
- **Test.** `QueuedFillPriceTest.fillKeepsWaitingIfARecallLeavesThePowerThatItNeeds` and `orderTakesNoDearTrancheOfTheRunningSlotWhileALaterCheapOneIsUnsold`,
  which fail without the fix. On a cluster, the two original scripts now give £0.24 in 8 of 8 trees, and £1.20.
- **Cost.** A fill without its margin can lose the energy of the seconds that it waits.

## A recall crossed the request

- **Symptom.** On a link between shards, a recall for a bronze order left before the parent had seen the gold request. The gold fill paid £1.44 instead of £0.24.
- **Cause.** The feeder cannot tell whether its request will outrank the cause of a recall, and filled at once to keep the energy.
- **Fix.** `RecallHandler` keeps the reserved power for `curtailment_delay_millis`, the time that recalls get anyway. The fill executes on the slice only if the recall still
  applies then, or when a curtailment is ordered. The kept power is at most what the feeder could trade before the signal, so it includes no later grant for relief.
- **Test.** `QueuedFillPriceTest.fillKeepsWaitingIfARecallCrossesItsRequest` was an expected failure. In the seven cases of `deratingDuringAWaitBecomesEffective`,
  a derating takes as many ticks with the deferral as without it.
- **Cost.** The order that caused a recall gets the rest of the headroom at once, and the reservation's margin up to 750 ms later. A feeder's snapshot has two more fields.
