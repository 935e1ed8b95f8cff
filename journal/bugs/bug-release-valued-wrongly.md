# A release was valued wrongly

**Found by** independent tests of the market rules and of the recorded history.

| How it showed | Cause |
|---|---|
| A deadline one minute earlier released a slot's whole fill and bought it again: £7.85 for £0.60 | The plan kept a fill only if all of it lay inside the window |
| An amendment that named a quote refunded £0.47, where £0.53 had been paid | The check valued a lowered and shortened fill as one trade, and the execution as two |
| A lower energy released £200/MWh and kept £300/MWh, and refunded a dear tranche at its fill's mean | Fills were ranked and refunded by their mean cost |

**Fix.** `ReleasePlan` clips each fill to the window, and takes the dearest part of any fill first. `ScheduleUpdater.shorten` executes the whole release of a fill as one trade, whose
amount the event divides among its changes. The quote's check and the execution both take the paid amount from `FillPrices.removeDearestEnergy`. A curtailment is always refunded at the mean.

**Test.** `AmendmentReleaseTest`. `ReferenceFeeder` follows the new rule Wh by Wh.

**Cost.** A shortened fill frees no opposite headroom, so it is released in one step, and stays whole while others rely on it. A fill with another of its order on top is still released whole.
