# OpenADR pages were wrong around a transfer

- **Found by** an independent test of the clients.
- **Symptoms.** For 30 s after a transfer, a list lacked a device that had not changed, or had a short page although more followed. A whole event list got 403 if one device left during the call.
- **Causes.** A page cut each feeder's fresh list to a cached count. A device's schedule was read after the list that named it.
- **Fix.** A feeder's list corrects its cached count, and the page is laid out again. A page whose device has left is read again, and gets 503 after three attempts.
- **Tests.** `OwnershipApiTest.openAdrPagesFollowATransferAtOnce` and `openAdrEventsAreNotForbiddenDuringATransfer` failed before.
