# A load ignored other device bounds

- **Found by** a tester of [the bounds](bug-later-devices-overload-merged-line.md).
- **Showed:** `cluster load` of a network with new or changed bounds exited with 0 and "already has this network", and applied none. The refusal of a device advised that import, or a new feeder, which has no bound and is outside the old one's limit.
- **Cause:** the scenario's hash omitted the bounds.
- **Fix:** the hash has them, so the load is refused and names the node. The refusal of a device says how to replace one.
- **Test:** `InterruptedLoadTest.repeatSetsAMissingDeviceBoundAndUndoesNoLaterOne` has the refusal. [A later fix](bug-device-bounds-cannot-change.md) applies the bounds that a cluster lacks.
