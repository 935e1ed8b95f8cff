# One token's orders exhausted the heap of all three replicas

[Backlogs](../backlogs.md) has since replaced what this entry says of lagging followers, and their expected failures.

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
- **Later tests.** `FullDiskTest.fullMemoryRefusesOnlyTheOperationsThatNeedMore` and `FullCellTest`. The first failed before the fix; the second and three
  more cases of `BookMemoryTest` with their parts taken out.
- **Fills below full power.** Headroom that is freed 100 W at a time gave an order a fill in every slot of its window, 20 times its reservation.
  While memory is full, an order now books ahead only the fills that it has reserved, and any further slot at its gate, so no headroom perishes.
  A larger reservation would refuse ordinary orders sooner, and would still miss a filled order that is curtailed and fills again.
  `BookMemoryTest.lowPowerFillsStayWithinTheEstimateWhileMemoryIsFull` has the former expected failure's workload and bound, with memory full. It failed
  without the matcher's part of the fix. Such orders can still fill the memory, so `estimateIncludesTheLowPowerFillsOfQueuedOrders` stays an expected failure.
  By arithmetic, whole windows of 36 hours would reserve 1.46 GB for a million queued orders, nearly all of a 4 GiB node's limit of 1,536 MiB.
- **After an upgrade.** A cluster whose markets exceed the limit starts with memory full, like any other. Older data does not inflate the estimate: 39,960 devices
  with orders counted 22.4 MiB after an upgrade from either earlier release, and 22.5 MiB after a restart of this one, in one run each.
- **Supply and limits.** A root's stored tranches and each market's scheduled limits count, and supply beyond the next week is refused at 80%.
  `admissionCountsSupplyBeyondTheHorizon` was an expected failure.
- **Not covered.** The entries in flight can pass the limit. A token with very many devices can still reach the full limit with four orders each.
  [Limits and tranches](bug-limits-exhaust-memory.md) have their own entry.
- **Cost.** One pass over the markets, and over each book that has a queue, each second: 14 ms of CPU for 333,000 queued orders on 750 feeders.
  A cell holds fewer queued orders. Clients see the new refusal reason `memory_full`.

## Low-power fills stop at 80%

With the cap at 100%, accepted orders could take the last fifth of the memory, and every new order was then refused.

| Option | Verdict |
|---|---|
| Reserve each queued order's whole window, as the expected failure demanded | Rejected. It makes certain the refusals that were only possible: 1.46 GB for a million orders with 36 hours |
| Cap the fills at all times | Rejected. It changes the allocation of every scarce feeder, although memory is free |
| Begin the cap at 80% | Chosen. The last fifth stays for new orders. Between 80 and 100%, such orders now book further slots at the gate too |

`BookMemoryTest.lowPowerFillsOfAcceptedOrdersNeverFillTheMemory` replaces the expected failure. It has the same workload and tolerance, but reports the pressure as a node does, which the earlier test never did. It fails with the cap at 100%.

## Five-minute slots at full size

This case once killed all three nodes: 2,250 feeders, 999,000 devices and five-minute slots over 72 hours, on three one-core nodes with the heap of a 4 GiB
machine. Each device placed an order with a window of 36 hours. Then 10,000 commands/s followed, and one node was killed and restarted.
Each build ran once, on cores that it shared with other work. The second also has later changes of the engine.

| | Without reservations | With them |
|---|---|---|
| Nodes that ran out of memory | 0 | 0 |
| First orders refused as `memory_full` | 245,689 | 255,371 |
| Highest heap after a full collection, of 2,816 MiB | 2,275 MiB | 2,021 MiB |
| Devices with a wrong sequence, after 3.2 million commands | 0 | 0 |
| Longest wait of a command after the kill | 4.9 s | 41 s |

Memory holds, but the load is beyond these nodes' CPU. They were saturated, leaders changed without a fault, and quotes often aged past 1 s.
In the second run, the killed leader's standby first had to apply 3,700 deferred entries. That is open. An elected replica
hands over to a follower with half its backlog, and none did, so by inference the executing follower was far behind too. Slow ticks take two thirds of a core whatever the lag, and a
follower needs as much again. Fewer ticks would age the quotes further. `SequencerTest.failoverBacklogStaysBoundedOnASaturatedCell` is an expected failure for it.
