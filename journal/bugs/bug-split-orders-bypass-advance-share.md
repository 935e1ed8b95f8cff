# Split orders bypassed the advance share

An independent test of the market rules placed ten orders of 0.6 kWh for one of twelve vehicles in a shortage. It booked all 6 kWh ahead, and the others got 2.3 to 3.6 kWh.

**Cause.** A fill below the minimum power would be shorter than its slot and still take the slot's headroom, so `Matcher` rounds an advance share up to one slot at that power. It did so for each order.

**Fix.** `FairSharePolicy` deducts from an order's share what its siblings of the same level hold above theirs, less what the queued ones have left. Each sibling counts for at most one slot at its minimum power, so an
order that has filled at the gates costs a later one no more than that, and only until it ends. Windows need not overlap, or one order for each slot would still bypass the share. There is no penalty, and no new state.

**Test.** `RationingBypassTest.splitOrdersRoundTheirAdvanceShareUpOnce`.

**Cost.** In an expected shortage, computing an order's share reads its siblings' rows.
