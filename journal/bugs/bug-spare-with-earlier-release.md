# Replacement selected a spare with the earlier release

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A spare was down during an upgrade, and booted with the earlier release. Status was healthy. The spare later replaced a dead
  node and could execute no entry, so the cell kept two copies while an upgraded spare stayed idle.
- **Cause:** Neither the selection of a spare nor the status read a node's rules version after an upgrade had completed.
- **Fix:** A spare must have the cluster's rules version, and `cluster status` reports a node with an earlier one.
- **Test:** `ReplacementTest.spareWithAnEarlierReleaseIsSkipped` and `MixedReleaseStatusTest`. Both fail without the fix.
