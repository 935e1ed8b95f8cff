# An owner's removal pays a shard's price for a dependent cut

- **Found by:** An independent tester, in 8 of 8 idle trees on three shards of real nodes. An 8 kW fill relied on a device that its owner removed. The tree's load stayed inside the tranche at £50/MWh, but the device ended at £0.12 or £0.58 for no energy.
  It ends at £0 on one shard, after an operator's removal, and if the dependent order cancels first. Before margins crossed feeders, only the 4 trees with both devices on one feeder showed it.
- **Cause:** From reading the code, a curtailment is valued on its shard's share of the curve. Its refund is fixed, so it has no rebate claim, and `ForcedReleases` charges the whole margin to the removed device.
- **Fix:** None was tried. The bug is open.
- **Tests:** `ForcedReleaseTest.ownerPaysNothingInsideOneTrancheOnSeveralShards` is an expected failure, and the same case passes on one shard.
