# After a recovery, a cancel waited behind its device's amendment

- **Found by** a review of the manual's caveats.
- **Showed:** an amendment of an order with revived fills stayed undecided until the feeder's parent had reserved them. A device's commands execute in sequence, so its later cancels waited too, without a bound.
- **Cause:** [the earlier fix](bug-decision-counts-revived-fills.md) deferred the command.
- **Fix:** the amendment is refused as `fills_not_firm`. A refusal has no totals and consumes the sequence. The deferral is deleted.
- **Test:** `RecoveryConfirmationTest.scheduleIsUnavailableUntilTheIntactParentHasReservedIt` now sends the cancel after the amendment, and failed without the fix.
- **Cost:** one more refusal reason, which a Java client of an earlier release cannot decode. The aggregator repeats the amendment.

## A cancel's totals

They still count the revived fills that the cancel cannot release, such as those on which another fill relies. Whether the parent reserves them is unknown at that time, and there are three answers.

| Answer | What it breaks |
|---|---|
| Wait for the parent | Cancels always pass |
| Omit them | If they are reserved, the order costs more than its cancel stated, and the totals differ from the sum of its events |
| **Count them** | If they are curtailed, the totals fall, with an event, as after any derating |

The decision must state the most that the order can still cost, which is the third answer. It lists no fill, so it tells no device to follow one.

### Second reader's verdict: accepted

While the parent is silent, a run in which it will reserve the fills looks like one in which it will not. The silence has no bound, and each fill that passes its gate is charged, so the cancel must be decided with the same totals in both.
The table omits three answers, and none is better:

| Answer | What it breaks |
|---|---|
| Release them, and curtail the fills that rely on them | If the parent would reserve them, another device loses an acknowledged fill although no limit requires it |
| Release them, and book them again if they are reserved | A cancelled order fills again, and until then the fills that rely on them can exceed a limit |
| Count them, and mark the decision as provisional | Nothing, but the totals are the same. A read of the device already says so, since it is unavailable until they are firm |

Counting is thus the only answer whose later correction is an ordinary curtailment, with its event. The proof covers only fills that the cancel cannot release.

`RecoveryTest.revivedFillThatACancelCannotReleaseCountsUntilItIsCurtailed` shows this limit. Its decision counts 2.5 kWh, which are then curtailed as unreserved flow.
