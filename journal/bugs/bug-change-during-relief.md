# An operator's change between a relief sale and its purchase left the premium unpaid

This describes release 0.2.0. [Its locks have since been removed](../relief-without-locks.md), and `InterruptedReliefTest` replaced `ReliefLockTest`.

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
  `deratingThatPreventsThePurchaseLeavesNoPremiumUnpaid` is an expected failure. Each remedy breaks a promise:

| Remedy | Broken promise |
|---|---|
| Curtail the sale, with a refund | Only feeders at or below the derated node are curtailed, and the seller may be elsewhere. Its headroom may have been sold again, so further fills would follow |
| Take the premium back from the seller | No Wh trades beyond a limit price |
| Bill the buyer, or refund it less | A home pays only for its fills, and a curtailment refunds exactly what was paid |
| Keep the derating pending until the sale is stopped | It does not help if the seller has already filled, and a partition would delay the limit |
| Sell the freed headroom only at the premium | No other order may bid that much, so headroom would idle beside a queue and the premium would still be unpaid |

## Other changes during a lock

No further bug was found. A round that has listed its offers finishes at their price, even if a cap falls meanwhile, because one side may have filled.

- `ReliefLockTest` changes four parameters and the supply at each tick of a round.
- `ReliefFundingPropertiesTest.operatorChangesLeaveNoPremiumUnpaidAndNoLock` adds removals, new feeders and extreme parameters to its faults and moves.
  Seeds 1 to 1,500 pass. If removals ignore locks, 6 of its 30 default seeds fail.
- A cluster with 60 ms links completed 140 relief trades during 140 removals, 23 moves of ten markets and 94 changes of the caps. Every premium was paid, no
  device filled after its removal, and `audit` passed.
