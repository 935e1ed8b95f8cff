# A device that was enrolled again after a recovery stayed unknown

- **Found by** an independent test of the clients and tools.
- **Symptom.** A forced recovery lost an enrolment, which was repeated on another feeder. A node that had kept running answered the device's reads and commands with 404, and the other nodes with 200.
- **Cause.** A client, also that of a node's gateway, caches each device's feeder, because that never changes. A recovery is the exception, and nothing evicted the entry.
- **Fix.** A call that the cached feeder refuses as unknown or invalid looks the device up again, and is repeated if the feeder differs. Such a refusal has changed nothing. A device's commands are repeated together, in order.
  Clearing the cache with each routing version was rejected, because each move would then cost a lookup for every device.
- **Test.** `LostEnrolmentTest` failed without the fix. In the case on four processes, every node now answers 200.
- **Cost.** One lookup on all shards after each such refusal.
