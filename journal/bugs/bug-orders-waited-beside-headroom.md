# Three more ways in which an order waited beside headroom

The mixed simulation found each.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 1,053,472 | An order left room for another minimum power, and a later fill made that room too small | A scan of the curves wakes the queue if a watched row's floor has risen and its room is below the feeder's largest minimum power | `QueueDelayTest.roomThatIsTooSmallForAMinimumPowerIsBooked` |
| 7,000,130 | A feeder reports no change of a floor below zero. The parent added a minimum power to the outdated floor, and found that it did not fit | Such a floor is reported if the step on top of it needs a grant | `MixedSimulationTest.minimumPowerOnTopOfAnOffsetGetsItsGrant` |
| 8,103,414 | A part-slot order closed a row to lower levels until a grant for its minimum power, which it did not request | An order that yields its slot closes no row | `MixedSimulationTest.partSlotOrderWithoutAClaimKeepsNoRow` |

Seed 7,001,557 was the check's fault. Silver left exactly the room for another minimum power, and kept its claim to it until the gate. The check now allows that, but only for a higher level, and only while the room fits and is no larger.
