# A feeder in a switch holds headroom that it cannot use

This bug is open.

- **Found by:** An independent tester, on random trees. After a cancel on a feeder with an open switch, 4 kW stayed unsold while gold waited on a sibling.
- **Cause:** The feeder's capacity stays at its flow at the transfer. Its queued orders still request that much, and the parent grants it, although nothing can fill before the switch ends.
- **Attempt:** `SwitchReservations.followFills` lowered the bound in every row. That fixed the case, and `MixedSimulationTest` passed. It was undone, because siblings then also take the old path's headroom of fills that the *new* path has curtailed, and an abandoned switch loses those for good. `FeederSwitchTest` shows that.
- **Untried:** Lowering the bound only by releases, or leaving the feeder's queue out of its curves while the switch is open.
- **Test:** `OpenSwitchTest.headroomThatTheFeederReleasesGoesToAQueuedOrder`.
