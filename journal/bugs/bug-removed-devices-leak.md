# A removed device kept its memory, and counted towards limits and quotas

- **Found by** a review of the project's records (K71).
- **Symptom.** A removed device kept its rows in five tables and two indexes, 189 bytes by the engine's estimate. Its removal added about 120 bytes of enrolment history,
  which the estimate omitted. It counted towards its feeder's 131,072 devices and its owner's quota, and it diluted the share of waiting devices from which a feeder predicts a shortage.
- **Cause.** Rows were never freed, because a dozen structures refer to them.
- **Fix.** Each tick, one feeder moves up to 512 removed devices to which nothing refers into its `DeviceArchive`, a sorted map of prefix-coded records, and new devices reuse their rows.
  A home without a row keeps its fairness accounts in the same form, and they decay when it returns. Queries read the records. A command or an operation first gives the device a row again,
  so refusals, restoration and money have no second path. Each device has a permanent ordinal, by which lists and order scans page while rows are reused.
- **Limits.** The feeder's limit and the quota count enrolled devices, and a restoration needs room in both. A feeder has twice as many rows as its limit, so a removal makes room at once.
  An aggregator could otherwise fill the memory with records, so those beyond 100 times its quota on a shard count as enrolled. That many take about as much as one device's 64 orders.
  The device bound still counts removed devices, because it protects lines, and their buses are unknown.
- **Tests.** `BookMemoryTest.estimateFallsAfterDevicesAreRemoved` was an expected failure. `DeviceArchiveTest` covers sequences, restarts, moves, homes, scans and the feeder's limit, and
  `OwnershipApiTest.removedDeviceLeavesTheQuotaAndNeedsRoomToReturn` the quota. That test, and the cases of an unsettled order id and of a home's shortfall, failed with their parts of the fix taken out.
  No test reaches 100 times a quota.
- **Cost.** Four bytes for each enrolled device, and new fields in engine format 5. A read of an archived device decodes a block of up to 48 records.

## What must stay

The id, home, feeder, owners, ratings, absences, both sequences and the last event's position. Without them a repeated import would undo a removal, an old command could execute again,
and an invoice would not find the device's events. The set of ids alone grows with each removal, so no representation is constant.

| Option | Verdict |
|---|---|
| Forget it after the history's retention | Rejected on paper. Its id could return with sequences from 1 |
| Renumber the rows | Rejected on paper. Sixteen structures hold rows, and each would need a remapping |
| **Reuse the rows, and pack the records** | Built. See [the heap over 14 days](../heap-growth.md) |
| Keep the records on disk | Not built. The state machine has no disk, and every enrolment and every command for an unknown id would read it |

An earlier estimate rejected the packed records at "about 60 bytes" against 181. It missed the enrolment history, and the limits.
