# One home could be enrolled on several feeders

- **Found by:** The project's records.
- **Symptom:** `POST /v1/markets/{id}/devices` accepted one `homeId` on four feeders. Each feeder then applied the demand cap and the price of opposite fills to its own part of the home.
- **Cause:** Only the scenario reader compared homes. A shard and `DeviceReservations` compared device ids.
- **Fix:** A home may have devices that are not removed on one feeder only. `HomeIndex` checks that inside a shard, and the search for device ids on other shards now carries the home ids too. A stored home on several feeders loads, and each of those feeders can still enrol for it. A home changes its feeder by removing its devices and enrolling new ids.
- **Test:** `HomeEnrolmentTest` and `MaintenanceTest.concurrentEnrolmentsOfOneIdSucceedOnOneShardOnly`, which fail without the fix.
- **Cost:** One hash table entry of 12 bytes for each home, on each executing replica, plus the table's unused capacity.
