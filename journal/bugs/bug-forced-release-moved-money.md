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

**Open.** A dependent fill on another feeder is still refunded from the release margin. The removed device's feeder sees only that its pledge returns. The amount would have to pass through the summaries and
signals, and the removal would have to stay open until it arrives. That was not built. A second attempt, also on paper, tried three shortcuts:

| Shortcut | Defect |
|---|---|
| Sum the margins of all `lost_offset` curtailments in the supply reports, and charge the rise after a removal | It charges the owner for any derating or removal in the same slot anywhere in the tree |
| Release the removed sale at the slot's highest price since its fill | The owner pays for refunds that never happen, and other shards' prices and relief premiums are unknown |
| Refund the dependent fill only its value | It breaks the promise on curtailments |

The right amount needs the parent that nets the two feeders to attribute each cut to a pledge. The test has an expected failure for it.
