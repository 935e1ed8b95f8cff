# An operator's change between a relief sale and its purchase left the premium unpaid

- **Found by** the project's records, a test of each tick of a round, and an independent test on a cluster.
- **Symptom.** The seller got a premium of £2.00, no buyer filled, and the rent account paid.

| Trigger | Cause | Fix | Test in `ReliefLockTest`, which fails without it |
|---|---|---|---|
| The buyer's device is removed | A removal withdrew locked orders | It is deferred like a command, and clients retry it | `removalOfALockedDeviceWaitsForItsTrade` |
| A parent's opposite limit falls | Its children's unsold allowance was an excess for a tick, and any excess stopped relief | A purchase needs only its own headroom | `deratingThatTheTradeFitsLeavesThePremiumFunded` |

- **`audit`** failed such runs although it allows for a changed capacity. After merging the shards it looked for the changes in an empty tree.
  `SupplyAuditTest` now merges as `audit` does, and its `unfundedReliefIsValidOnlyAfterADeratingOfItsSlot` fails without that fix.
- **Cost.** A removal waits for the round. If a partition interrupts that, the call fails as unavailable until it heals or the slot ends.
  Filling the locked order after an acknowledged removal would instead break the promise that a removal stops further fills.
- **Open: no fix is possible** if the purchase no longer fits a lower capacity, or a curtailment in the slot needs the headroom. The limit comes first,
  the buyer has received nothing, and the seller cannot learn of the change before it fills. A derating just after the purchase costs the same, because
  a curtailment refunds the premium. Limits have then changed, so the promise that homes gain nothing does not apply.
  `deratingThatPreventsThePurchaseLeavesNoPremiumUnpaid` is an expected failure.
