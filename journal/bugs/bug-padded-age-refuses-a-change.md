# A change was refused for a conflict with the change before it

- **Found by** one failure of `FleetRerunTest.windDropKeepsAnOperatorsSupply` on a busy machine.
- **Showed:** `supply`, started just after the cluster's load had ended, exited with 2: "version 0 is not current".
- **Cause**, from reading: after two slow reads of its version, a call adds their transit time to its age. If the third read was fast, the call was dated before its own start, and so before the previous change.
- **Fix:** `ChangeOrigin` repeats a read whose padding exceeds its transit time by over 100 ms, up to the eighth read.
- **Test:** `ChangeOriginTest.fastReadAfterTwoSlowOnesDoesNotOverstateTheAge`, seen failing without the fix. The first failure could not be repeated at will.
