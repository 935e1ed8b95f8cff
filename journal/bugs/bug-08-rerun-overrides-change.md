# A rerun of a scenario undid an operator's change

- **Found by** an independent test of the clients. A second one found five gaps in the first fix. The other cases were found by reading.
- **Symptom.** A second `fleet` restored a 50 kW limit over a 5 kW derating, and 28 kW became firm. A repeated `cluster load` restored
  an older price or base load, and a resumed one also an older margin and limit.
- **Cause.** Each run sent every due row as a new change.
- **Fix.** A row's ticket carries the row's time. `ChangeTimes` keeps the time of the last change of each value whose period has not
  ended, and refuses an earlier row. The refusal lists the changed periods, and the client sends the rest again and warns of each omission.
  `base_load.csv` has no times, so the control state records a hash of each file with the first `published_at` of its scenario,
  and refuses a file that another has replaced.
- **Rejected.**
  - Saved progress in the fleet: a rerun must need no state.
  - Using the shard's record of changes, which was the first fix. A change lost its protection after 16,384 later entries,
    or after 18 moves, which copied a returning market's records again each time.
  - Letting no row supersede another, also in the first fix. An older copy of `supply.csv` restored its prices.
  - Skipping a limit whole on any overlap, and recording one range for a publication, also in the first fix. An export limit of one minute
    suppressed an import derating of three hours, and two changed slots suppressed the 23 between them.
  - Dating a wind drop's rows at the drop. They overwrote an operator's prices, so they keep their own times.
  - Dating base load by the latest due publication or by the load. Unedited rows of an extended file would overwrite an operator's correction.
- **Tests.** `FleetRerunTest`, `RepeatedLoadTest`, `OlderScenarioTest` and `EvictedChangeTest`. Each fails without its part of the fix.
- **Cost.** A load sends a call for each margin, limit, market's base load and publication time. A limit that a later one overlaps in part
  is listed in pieces. What earlier releases sent counts as an operator's change, [with or without a record](bug-unrecorded-change-after-upgrade.md).
  The exception is [a first load](bug-load-after-upgrade.md). A load that skips a row exits with 1.
- **Limit.** An edited file and an older one that the cluster has never seen look alike if their times are equal, and both apply.
  So do two versions of `supply.csv` with equal times.
