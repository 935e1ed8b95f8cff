# Readings were billed without a check of the device

- **Found by** an independent test that tried the faults of real meter exports.
- **Showed:** the former owner of a removed vehicle was charged for its later readings. A file in Wh gave a 7 kW vehicle an imbalance of £699 on £0.70 of energy.
  A quarter-hour row from outside the period failed the whole invoice.
- **Cause:** the cluster knew only when a device was transferred, and `Metering` bounded a reading only by 1 GWh. It also checked a row before it asked whether the row mattered.
- **Fix:** each feeder keeps `EnrolmentHistories`: when its devices were not enrolled, and the highest rating before a change. A reading of a slot without enrolment is skipped with a warning, because the meter
  of a removed device goes on reporting, and an error would block every invoice. A reading of over twice the highest rating is an error that names its row. The present rating would not do, since a later derating would make true readings impossible.
- **Upgrade:** a device that an earlier release removed counts as removed at the upgrade, and one that it derated has no bound below that of all devices.
- **Test:** `InvoiceCommandTest.billsNoReadingOfASlotInWhichTheDeviceWasNotEnrolled` and the case in Wh of `refusesABadReadingAndKeepsTheEarlierInvoices`, which failed without the fix.
  The case of a misaligned row now lies inside the period.
- **Cost:** engine format 5, with 16 bytes for each slot in which a feeder enrols, and a map entry for each changed or removed device. `DeviceDetail` has one more component.
