# A rerun of a scenario undid an operator's change

- **Found by** an independent test of the clients. The `cluster load` cases were found by reading.
- **Symptom.** A second `fleet` restored a 50 kW limit over a 5 kW derating, and 28 kW became firm. A repeated `cluster load` restored
  an older price, and a resumed one also an older margin and limit.
- **Cause.** Each run sent every due row as a new change.
- **Fix.** A row's ticket carries the row's time, so the shard's record of changes refuses it after an operator's later change of the
  same value. Rows do not supersede each other, so an edited file still applies. A refused publication is halved until only the
  changed slots remain, and each omission is a warning. Saved progress in the fleet was rejected, because a rerun must need no state.
- **Tests.** `FleetRerunTest` and `RepeatedLoadTest`. Both fail without the fix.
- **Cost.** A load sends each margin and limit in its own call. An overdue limit event is skipped whole if an operator's later limit overlaps
  it. What earlier releases sent counts as an operator's change.
- **Limit.** A change that has left the shard's record, which has 16,384 entries, no longer protects its value. Refusing every row older
  than the record would end the documented reload of `supply.csv`; `EvictedChangeTest` has the expected failure.
  A load still republishes `base_load.csv`, whose rows have no time.
