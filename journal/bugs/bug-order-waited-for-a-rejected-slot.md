# An order waited for a slot that it had rejected

- **Found by:** The mixed simulation, seed 8,602,093.
- **Symptom:** A seller with a minimum power left 639 Wh queued beside free headroom in both of its slots.
- **Cause:** One slot had a narrow cheap tranche. The order put it back at the mean cost of its minimum power, and went on to the other slot. There it waited for the first slot's held-back headroom, which it compared by the first Wh.
- **Fix:** A slot that has been put back does not count as cheaper.
- **Test:** `MixedSimulationTest.orderDoesNotWaitForASlotWhoseCheapTrancheIsBelowItsMinimum` runs that seed, which failed without the fix.
