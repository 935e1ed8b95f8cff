# A neighbour's orders lowered a refund

- **Found by** an independent test of the engine, from another tester's reading.
- **Showed:** a release that waited for depth was refunded £3.136 instead of £3.28, if other devices of the feeder placed orders meanwhile.
- **Cause:** the order table regroups its rows. Release credits, depth timeouts, reserved headroom and depth demands kept the old rows.
- **Fix:** the table passes a `RowMapping` to the book, which updates all four.
- **Test:** `SliceValueTest.releaseInPartsKeepsItsRefundWhenTheOrdersMoveToOtherRows`, which failed without the fix. It covers only the credits.
