# The report's estimates ignored amendments, ratings and minimum powers

- **Found by** an independent test of the operator's tools.
- **Showed:** `unserved_kwh` was 0 for 8 after an amendment, and 28 for 0 where two orders shared a device. `recoverable_kwh` counted headroom below a minimum power.
- **Cause:** the estimate applied an order's last terms to its whole window, and took each order alone.
- **Fix:** time before the last amendment counts only up to the earlier terms. Orders with nested windows share the rating. Other nodes need the minimum power, under their lowest limit in the slot.
- **Tests:** three cases of `ReportTest`, which failed without the fix.
- **Regression:** an independent test of the fix found that an older order that never filled took the whole rating. Only served energy counts now
  (`orderThatItsLimitPriceStopsTakesNoneOfTheRating`, which failed before).
- **Limit:** both stay estimates. They ignore the quantity of supply, and a sibling order whose window extends beyond the order's own.
