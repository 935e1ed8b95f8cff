# Concurrent moves filled a cell's memory

- **Found by** an independent test of the operator's tools.
- **Showed:** `cluster rebalance` moved three groups of 6.4 MiB at once into a cell that admits 14 MiB. The cell then refused every order.
- **Cause:** each move checked the memory before any had arrived.
- **Fix:** a move reports a reservation in its node's status, and then counts the other moves' reservations. It waits if only they keep it from fitting.
- **Test:** `MemoryAdmissionTest`. Both cases failed when the other reservations were left out of the sum.
