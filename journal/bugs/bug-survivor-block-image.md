# A survivor that started from a disk image acknowledged orders that vanished

- **Found by** a review of the project's own records, as the limit of [an earlier fix](bug-survivor-old-disk.md).
- **Cause:** a block-level image from between `force-recovery` and the first start also holds the permit to start alone.
- **Fix:** such an image always has an unconfirmed recovery. A replica that is its group's only member now defers orders until a peer joins, which reveals a later log, or an operator confirms.
- **Rejected:** binding the permit to the boot id, which misses a rollback of a volume without a reboot.
- **Limit:** an operator who repeats changes on that node, or confirms it, still works on the old history.
- **Test:** `RecoveryConfirmationTest.survivorThatIsAloneAcknowledgesNoOrderBeforeTheConfirmation`. No test uses a real image.
- **Cost:** a survivor without peers also defers cancels until the confirmation.
