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
