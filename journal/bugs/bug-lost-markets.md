# A recovery lost a market whose parent or child survived

- **Found by** an independent test of the operator's tools, as four bugs.
- **Showed:** a recovered 40 kW supply point resold the 36 kW of a feeder below a lost substation. A feeder that was added again overloaded its intact parent, and charged £0 for 18 kWh.
  A substation that was added again showed a derating as effective above its feeder's fills. With the control shard recovered too, every `add-market` and `cluster start` failed.
- **Cause:** the control state, the child and the parent each store the tree, and an id that was new to its shard was assumed to be new to its peers.
  The search for a recovered parent's children also ended at a market that no shard had.
- **Fix:**
  - Once its shard or the control shard has recovered, a new market opens through the ordinary recovery. It skips its predecessor's versions, learns the totals, and is told of its children.
  - Each shard lists the ancestors of its markets. A recovered ancestor of one that no shard has keeps waiting, and `confirm-recovery` and `cluster status` name the lost market.
    The control state gets it back from those paths, so only the same market can replace it.
  - A row opens only with a supply curve, so a slot without one has no price.
  - `audit` compares the markets' last records of the tree.
- **The same mistake elsewhere,** each found while writing the tests:
  - A repeated `add-market` declared a recovering parent's children complete, because both used `OpenMarket`. That is now `ConfirmChildren`.
  - A recovered root resumed while its recovered child still waited for a cut-off feeder, and resold that feeder's headroom. It now waits for its descendants.
  - A recovering feeder gave a cancelled fill's headroom, which its parent had not reserved, to a new order. It now fills nothing.
  - An intact parent freed the base load of a feeder that its recovered child had lost.
- **Regression:** a tester of the fix found that every new substation waited for all shards, and kept its ancestors' changes pending while an unrelated cell was down. Only one that awaits a confirmation now does.
- **Rejected:** creating the lost substation automatically. Its rating is unknown: 0 kW would curtail firm fills, and any other value is a guess.
- **Tests:** `TreeStructureTest` and `LostMarketTest`.
- **Cost:** the recovered ancestors of a lost market neither trade nor curtail until it is added again. After any recovery, a new supply point trades only once every shard has answered.
  The log has two new operations.
