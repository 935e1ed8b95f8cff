# One request with thousands of limits stalled its shard

- **Found by** the reproduction for [limits that exhaust memory](bug-limits-exhaust-memory.md).
- **Showed:** Four requests of 4,000 periods on one feeder took 6, 14, 19 and 24 s, each as one log entry. The Java client's `applyAll` sends requests of that size.
- **Cause:** Only a request's bytes were bounded. With 865 slots, an operation took about 0.65 ms plus 0.24 µs for each limit of its market.
  Margins, forecasts and supply revisit the slots too.
- **Fix:** `OperationBudget` ends the batch at about 0.2 s of such work, and the response says `truncated`. The Java client sends the rest with a new ticket.
  The slowest request for 8,000 periods then took 0.83 s, with 25 slots and including admission.
- **Tests:** `FullDiskTest.expensiveRequestIsTruncatedSoonerOnALongerSchedule`, which fails without the budget, and
  `ChangeOrderTest.clientSendsTheRestOfATruncatedRequestInOrder`, which fails without the client's part.
- **Regression:** An independent test found that the previous release's client took a truncation for invalid input. The response now also has `market_moved`,
  for which every client sends the rest.
- **Cost:** Any other gRPC client gets that response from about 260 such operations with 865 slots, or from 19 limits on a full schedule.
