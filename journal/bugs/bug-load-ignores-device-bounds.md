# A load ignored other device bounds

- **Found by** a tester of [the bounds](bug-later-devices-overload-merged-line.md).
- **Showed:** `cluster load` of a network with new or changed bounds exited with 0 and "already has this network", and applied none. The refusal of a device advised that import, or a new feeder, which has no bound and is outside the old one's limit.
- **Cause:** the scenario's hash omitted the bounds.
- **Fix:** the hash has them, so the load is refused and names the node. The refusal of a device says how to replace one.
- **Test:** `InterruptedLoadTest.repeatWithAnotherDeviceBoundIsRefused` failed without the fix.
- **Open:** no call sets a loaded cluster's bounds (`InterruptedLoadTest.repeatAppliesAnotherDeviceBound` is the expected failure). That needs a new operation, with its order among other changes, and was not attempted.
