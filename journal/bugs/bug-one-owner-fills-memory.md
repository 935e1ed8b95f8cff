# One owner's orders made everyone's `memory_full`

- **Found by** a review of the project's records; [the heap's exhaustion](bug-43-heap-exhaustion.md) had left it open.
- **Symptom.** An aggregator with many devices could fill a node's memory with four orders for each, and all new orders were then refused.
- **Cause.** The only limit before 100% was for each device.
- **Fix.** While memory is scarce, a replica measures each owner's orders. From 90%, the leader logs the owners that hold more than the shard's third of the free memory,
  and their devices are treated as at 100%. The last tenth stays for the others.
- **Not chosen.** Counters for each owner would cost every command. Charging a token for what it places misses what its cancels and expiries free.
- **Test.** `FullDiskTest.ownerThatHoldsTheMemoryIsRefusedBeforeTheOthers` failed before.
- **Cost.** Repeated passes over the devices above 80%, [in slices](bug-owner-measurement-stalls-shard.md). A large owner that shares a shard is refused from 90%.
- **Prefix tokens** first counted as one owner, so one could fill the memory for the others. A replica now notes the prefixes in the command batches that it executes while memory is scarce, and each token's prefixes are an owner.
  The shard needs no list of tokens, and a token that sends nothing takes no more memory. `FullDiskTest.prefixThatHoldsTheMemoryIsRefusedBeforeTheOthers` was an expected failure; it now sends with a prefix token, and fails without the fix.
  The pass then also reads each such device's id. Devices that only an operator commands are refused at 100%.
- **Not covered.** The 90% are those of the leader's node, so a follower with a smaller heap reaches 100% without this step.
