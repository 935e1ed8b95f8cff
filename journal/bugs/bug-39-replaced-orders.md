# Cancelling and placing again lost most of a home's share

- **Found by:** The project's records.
- **Symptom:** A home that replaced its order in every slot got 16 kWh in 14 nights, against 111.
- **Cause:** The test served no queue between a command and the next gate. With that corrected, the home got 31 to 34 kWh. Each cancel counted as a withdrawal that the new order did not reverse, and discarded the time that the order had waited.
- **Fix:** `CancelledOrders` keeps the delivered and the denied energy of a device's cancelled orders until their windows end. An order placed inside them takes over the denial and reverses the withdrawal, as an amendment does. Its own withdrawal counts the earlier energy, so a replacement hides no inflation. The home now gets 110 to 111 kWh.
- **Test:** `StrategyTest.replacingAnOrderInEverySlotLosesNoEnergy`, two more inflating strategies there, and `PolicyEquivalenceTest`. The energies above are the first test's, without and with the fix.
- **Cost:** One map entry for each such device, only while its level has a shortfall. The policy's state version is 3.

## Still open

A home that inflates its order and consumes what it gets still gains: 140 kWh for orders of 13 kWh, and 205 for 20, against 112. Its
commands are those of a home with a larger need, so any rule that serves a share of that need serves it too. Two lower demand caps
were tried among varied silver homes:

| Cap | Truthful | 13 kWh | 20 kWh | Effect on truthful homes |
|---|---|---|---|---|
| The neighbours' 90th percentile | 112 | 142 | 153 | Caps the largest needs |
| Their median | 119 | 119 | 119 | Caps half of the homes, and a home below the median still gains |

Neither was kept. `StrategyTest.largerRequestAmongVariedHomesGainsNoEnergy` is an expected failure.

For the same reason, routine late cancels that no new order follows are still penalized. Without the penalty, ordering 15 kWh and
cancelling on delivery gets 142 kWh. Counting a cancelled order's wait as unserved lets one early replacement get 140.

A home that needs 10 kWh and leaves with 6 sends the commands of one that needs 6 kWh and orders 10. Weaker penalties were tried among
varied silver homes, in kWh over 14 nights:

| Penalty | Leaves after 70% of the window | Orders 15 kWh for 10 (truthful: 112) | Orders 10 kWh for 6 (truthful: 70) |
|---|---|---|---|
| As it is | 18 | 110 | 62 |
| Only the unearned energy, unweighted | 28 | 143 | 84 |
| Only for orders that got more than an equal share, 8 kWh | 34 | 110 | 84 |
| None | 34 | 143 | 84 |

Each makes inflation pay, so none was kept. `StrategyTest.honestLateCancelsAreNotPenalized` is an expected failure.
