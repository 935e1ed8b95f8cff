# A forced release moved money

**Found by** an independent test of the market rules, and a review of the manual's narrowed promises.

- An aggregator removed its own seller. The buy that relied on it was refunded in full although its value had fallen, so four homes gained £1.25 with no net flow.
- An operator's removal, derating or transfer of a device released its fills at a cancel's price, at the home's loss.

**Cause.** The engine did not know who had forced a release.

**Fix.** `ForcedReleases` remembers the devices that their owner has removed. Any other forced release refunds exactly what was paid. After an owner's removal, each pass of the curtailer sums the
release margins of the dependent fills and of the removed device by slot, and charges the device a negative sum. The device's own margin counts, because a seller of relief already repays the
premium that its buyer is refunded. Curtailments with another cause, such as a derating at the same time, do not count.

**Test.** `ForcedReleaseTest`.

**Cost.** One bit a device. The operator's release margin bears the price change of its own removals.

## A dependent fill on another feeder

The first fix left such a fill's refund to the release margin, because the removed device's feeder sees only that its pledge returns. Three shortcuts failed on paper:

| Shortcut | Defect |
|---|---|
| Sum the margins of all `lost_offset` curtailments in the supply reports, and charge the rise after a removal | It charges the owner for any derating or removal in the same slot anywhere in the tree |
| Release the removed sale at the slot's highest price since its fill | The owner pays for refunds that never happen, and other shards' prices and relief premiums are unknown |
| Refund the dependent fill only its value | It breaks the promise on curtailments |

**Fix.** A curtailment's cause already names the parent that returns the pledge. The dependent feeder sends its margin to that parent, as a cumulative total on each link (`OffsetMargins`).
The parent divides it between the children whose curtailments await headroom, by that headroom, and so on downward. A feeder keeps the part that owners' removals require, and drops that of a derating or an operator's removal.

**Wrong guess:** that the removal must stay open until the amount arrives. The margin is in the same message as the freed headroom, or an earlier one, so the device is charged in the pass that releases its fill.

`ForcedReleaseTest.ownerPaysTheRefundOfADependentFillOnAnotherFeeder` was the expected failure. It now has a sibling and a cousin, on one shard and three, with restarts.

**Open.** The operator still pays a margin that arrives during a forced recovery of its link, or after other headroom has released the fill. The second needs a cancel within the round trip of the cut, or a partition, and has an expected failure.
The parent could hold that headroom until every ordered cut is answered. But a target is lifted as soon as the floors fit, so each level would have to remember the version of its last cut, and a cut-off feeder would keep a removed device's fill firm. That was not built.
