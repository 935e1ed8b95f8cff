# A feeder's limit of one minute took back the other 29

- **Found by:** An independent test of recorded histories.
- **Symptom:** A firm fill at £80/MWh was curtailed for its whole slot. One order bought 29 minutes again at £3,000/MWh, and one with a limit price lost them.
- **Cause:** A fill has one power, so a cut applied to its whole length, and the rest only returned to the queue. If the cut was partial, nothing could book the rest at all.
- **Fix:** `PeriodCurtailment` fills the other periods again in the same event, at the fill's mean price. The release margin takes the difference from the present value in both changes.
- **Not built:** An event with only the limit's period. Splitting a fill at two edges rounds off up to 3 Wh, where a change may be 1 Wh from its power times its length, and clients identify a fill by its end.
- **Test:** `CurtailmentExtentTest.fillKeepsItsPowerAndPriceOutsideAFeedersLimit`, which fails without the fix.
- **Cost:** A `curtailed` event can have changes of the kind `fill`. What lies on top of a remaining whole-slot fill ends one second before it.
- **Open:** A fill loses its whole length while its market is held or its order has a pending release. [Opposite fills](bug-crossing-ignored-limit-periods.md) were fixed later.
