# Memory admission missed what was in flight, and a node that was down

- **Found by** a review of the project's records (K74). The last row comes from the review of bulk enrolments.

| Gap | Cause | Fix | Test |
|---|---|---|---|
| Concurrent requests each took the last free memory | Each read the estimate from before the others | A request reserves its bytes on the node until it is applied | `FullDiskTest.concurrentEnrolmentsShareTheMemoryOfANodeThatIsDown` |
| Enrolments and new markets were unseen for up to 1 s | The running counter omitted them | It counts what admission estimates | `BookMemoryTest.enrolledDevicesCountBeforeTheNextMeasurement` |
| Orders in flight could pass the limit by any amount | An entry has the memory state of its proposal | A leader keeps only as many commands in flight as fit below 112.5% if each is the largest order, and at least one batch | `SequencerTest.keepsNoMoreOrdersInFlightThanFitTheMemory` |
| Fills without commands were unseen for 8 s | Only commands shortened the interval of measurements | Any 3 MB of events do | `MemoryEstimateTest` |
| A node with a smaller heap counted only while it ran, and only by its state | Its reports expired after 10 s | Nodes report their limit, and it stays while they hold the markets. Enrolments, moves, orders and the owners' 90% use the cell's least limit | The first test, and `CurveMemoryExchangeTest.silentNodeCountsWhileItHoldsADescendant` |
| A dry run passed where the enrolment stopped halfway for lack of memory | It did not ask | Each shard returns the devices that fit, and the client adds up the shards of a cell | `FullCellTest` |

- **Tests.** Those of the first three rows and `CurveMemoryExchangeTest` failed with their fixes taken out. The other two were not run that way, and no test has a fill without a command.
- **Not chosen.** Counting the orders in flight at their largest size in the memory state would refuse orders while memory is free. The bound on the pipeline refuses none.
  With 30-minute slots and the default heap it is at least 39,000 commands for each shard.
- **Not covered.** A node that restarts learns the limit of a node in another cell only when that one runs. Fills beyond their reservations can be unseen for 1 s.
