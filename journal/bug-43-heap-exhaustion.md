# One token's orders exhausted the heap of all three replicas

- **Found by** an independent stress test.
- **Symptom.** With 128 MiB heaps, all nodes exited after 656,232 accepted orders. None was refused.
- **Cause.** The only cap was 64 orders for each device. Nothing compared the size of the markets with the heap.
- **Fix.** Each node estimates its markets' memory from array capacities and a model of the slot tables, and the leader logs the state of the
  fullest node, so replicas and replay agree. At 80% of the limit only enrolment and devices with four live orders are refused, so that a token with
  large books does not stop the others. A follower counts at least its leader's size, because a standby defers entries. A book that is mostly
  free rows is trimmed, or the refusal would outlive the orders.
- **Model.** `MemoryModel` is fitted to heap growth measured on an earlier build: 81 KB for a feeder and its link with 30-minute slots over 36 hours,
  and 379 KB with 5-minute slots over 72 hours. No test compares it with the heap.
- **Tests.** `FullDiskTest.scarceMemoryRefusesEnrolmentAndLargeBooksBeforeAllOrders`, `ControlStateTest.aLoadThatExceedsANodesMemoryIsRefused` and `BookMemoryTest`.
  Each failed with its part of the fix taken out.
- **Not covered.** Fills of accepted orders, forecasts, and a move into a full cell. A token with very many devices can still reach the full limit with four orders each.
- **Cost.** One pass over the markets each second. Clients see the new refusal reason `memory_full`.
