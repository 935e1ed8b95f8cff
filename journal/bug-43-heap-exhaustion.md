# One token's orders exhausted the heap of all three replicas

- **Found by** an independent stress test.
- **Symptom.** With 128 MiB heaps, all nodes exited after 656,232 accepted orders. None was refused.
- **Cause.** The only cap was 64 orders for each device. Nothing compared the size of the markets with the heap.
- **Fix.** Each node estimates its markets' memory from array capacities and a model of the slot tables, and the leader logs the state of the
  fullest node, so replicas and replay agree. At 80% of the limit only enrolment and devices with four live orders are refused, so that a token with
  large books does not stop the others. A follower counts at least its leader's size, because a standby defers entries. A book that is mostly
  free rows is trimmed, or the refusal would outlive the orders.
- **Memory that is needed later.** A queued order reserves the fills that it needs at full power. Reserving its whole window was rejected as far too much
  for ordinary orders, and pausing fills would break accepted ones. An unfilled order can reserve 17 KB and costs little time, so the leader adds each entry's
  reservations at once. Forecasts are measured, since one value 800 days ahead takes 1.2 MB. A move and a new feeder first ask the nodes that would hold them;
  a test of the clients found that a refused feeder stayed in the placement.
  An operation counts only what it adds; at first a full shard refused even a repeat.
- **Model.** `MemoryModel` is fitted to heap growth measured on an earlier build: 81 KB for a feeder and its link with 30-minute slots over 36 hours,
  and 379 KB with 5-minute slots over 72 hours. No test compares it with the heap.
- **Tests.** `FullDiskTest.scarceMemoryRefusesEnrolmentAndLargeBooksBeforeAllOrders`, `ControlStateTest.aLoadThatExceedsANodesMemoryIsRefused` and `BookMemoryTest`.
  Each failed with its part of the fix taken out.
- **Later tests.** `FullDiskTest.fullMemoryRefusesOnlyTheOperationsThatNeedMore` and `FullCellTest`.
- **Not covered.** Fills below full power count only once they exist, and supply beyond the horizon not at all. The entries in flight can pass the limit.
  A token with very many devices can still reach the full limit with four orders each.
- **Cost.** One pass over the markets, and over each book that has a queue, each second. A cell holds fewer queued orders. Clients see the new refusal reason `memory_full`.
