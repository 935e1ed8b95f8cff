# An amended order was filled 1 Wh beyond its energy

- **Found by:** The mixed simulation, seeds 8,007,707 and 8,023,996.
- **Cause:** The energy of a pending release outside the window was the difference of two rounded energies. It varied by 1 Wh as the part inside was delivered, and a fall counted as delivered outside the window.
- **Fix:** It is the rounded energy of the seconds outside.
- **Test:** `MixedSimulationTest.excludedEnergyIsNotRoundedWhileItsFillIsDelivered`.
