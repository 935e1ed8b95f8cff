# An excess below an overload is not curtailed

- **Found by** `FaultSimulationTest`, with seed 16,249 of `TIGHT`.
- **Showed:** after all faults had healed, a root that base load overloads still reported an excess of 2,445 W.
- **Cause:** not traced. It may be the [offset fills on two shards](bug-releases-between-feeders.md).
- **Test:** `FailingSeedsTest.excessBelowAnOverloadIsCurtailed`, an expected failure.
