# A fill that waited for depth in the running slot lost its headroom

- **Found by** a review of the promise that no fill waits in the running slot, which [a fix](bug-34-supplier-payment.md) had narrowed.
- **Symptom.** A home got 2,000 of 3,500 Wh, although all had fitted at its command.
- **Cause.** The fill waited because more power could make up for it, but a later order took that headroom.
- **Fix.** The feeder reserves that power until the order's next fill or its timeout.
- **Test.** `SliceValueTest.fillThatWaitsInTheRunningSlotLosesNoHeadroomToANeighbour`, which fails without the fix.
- **Cost.** The reserved headroom is idle for up to 3 s.
- **Open.** During the wait, a parent can recall the unsold allowance for a higher rank on another feeder. The feeder learns of that only through
  a target that already forbids the fill. `fillThatWaitsInTheRunningSlotLosesNoHeadroomToAnotherFeeder` is an expected failure.
