# Opposite fills below a limit inside a slot lost too much, and in the wrong order

- **Found by:** The mixed simulation, and an independent test of recorded histories.
- **Symptom:** When a removed buyer's offset went, part-slot gold was curtailed while bronze kept 4 kW. An outage of five minutes took the whole slot from a buy and a sell that offset each other.
- **Cause:** The crossing had its own formula for such a limit, which counted only whole-slot fills. A crossed cut also never filled the other periods again.
- **Fix:** The crossing uses the excess in each fill's own period, like any other cut. After the pass, each crossed fill gets its power back outside the binding periods, at the price that it had paid.
- **Tests:** `partSlotSilverGoesBeforeGoldIsCrossedForALimitInsideTheSlot` and `partSlotGoldStaysWhileBronzeCanBeCrossedForALimitInsideTheSlot` in `CurtailmentOrderTest`,
  and `CurtailmentExtentTest.offsettingFillsKeepTheirPriceOutsideAnOutageInsideTheSlot`.
- **Cost:** That refill is a `filled` event of its own. Part-slot fills offset nothing, so it needs the feeder's unsold headroom, and what lacks that queues. So does what a pass has crossed before its budget ended.
