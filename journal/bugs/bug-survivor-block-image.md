# A survivor that started from a disk image acknowledged orders that vanished

- **Found by** a review of the project's own records, as the limit of [an earlier fix](bug-survivor-old-disk.md).
- **Cause:** a block-level image from between `force-recovery` and the first start also holds the permit to start alone.
- **Fix:** such an image always has an unconfirmed recovery. A replica that is its group's only member now defers orders until a peer joins, which reveals a later log, or an operator confirms.
- **Second fix:** operator changes cannot be deferred, because they precede the confirmation, so they still vanished. The image must not start at all. A permit now names the machine's boot id, and its first use leaves a file in `/dev/shm`,
  which no disk image holds. After a reboot the first refuses it, and without one the second. The boot id alone had been rejected for that gap.
- **Rejected:** a secret in `/dev/shm` as the permit. A node in another container than the command could then never start.
- **Limit:** a snapshot that includes the machine's memory, or a volume that is rolled back below a new container on the same boot. The first fix covers their orders.
- **Tests:** `RecoveryConfirmationTest.survivorThatIsAloneAcknowledgesNoOrderBeforeTheConfirmation`, `RejoinTest.usedRecoveryPermitIsNotRestoredByADiskImage`. No test uses a real image or a reboot.
- **Cost:** a survivor without peers also defers cancels until the confirmation. After a reboot before the first start, `force-recovery` must be repeated.
