# A device that an earlier release had removed kept its fills

- **Found by:** A review of the upgrade's manual steps.
- **Symptom:** Releases before 0.3.0 left the orders of a removed device live. After the upgrade their fills stayed firm until an operator removed the device again.
- **Cause:** Only the removal itself cancelled orders.
- **Fix:** A feeder that is loaded with such an order cancels it at its next visit, as a removal does. The need follows from the orders, so no format has changed, and a cluster that 0.3.0 has upgraded is repaired too.
- **Test:** `InterruptedTradesUpgradeTest.deviceThatWasRemovedBeforeTheUpgradeLosesItsFills`, on a snapshot that 0.2.0 wrote. It fails without the fix.
