# Pages and statements used the present owner

- **Found by** independent tests of the clients and of the manual.
- **Symptoms.** After a transfer and its reversal, a device's event page skipped the owner's own `released` event, so the aggregator kept a schedule that no longer existed.
  A home's statement silently lacked a device that had since been transferred: £0.35 against an invoice of £0.70.
- **Cause.** Streams and invoices select by each event's owner. Pages and statements required the present owner, and hid everything before the last transfer.
- **Fix.** A page returns the caller's next ownership period. A statement selects by each event's owner, and includes the devices that the caller once owned.
  A former owner still gets 403 for the device's state and pages, as promised.
- **Tests.** `OwnershipApiTest.returnedDeviceHasAllEventsOfItsOwnerAndNoneOfAnother` and `statementKeepsTheLinesOfATransferredDevice` failed before.
  `AccessApiTest` asserted a 404 for the former owner's statement, and now asserts exactly its own lines.
