# A repeated `add-nodes` added a second cell

- **Found by:** An independent test of the operator's tools.
- **Symptom:** `cluster add-nodes --new-cells` was interrupted after its commit, and repeated. The cluster then had two new cells on the same
  hosts. One never formed and could not be removed, which blocked backups and upgrades.
- **Cause:** Each call allocated new ids and ports, so the control shard never saw a repeat.
- **Fix:** A call whose hosts are those of the last members returns those members, while their cell has not formed or `cluster.json` lacks them.
- **Test:** `MaintenanceTest`, whose repeated addition fails without the fix.
- **Cost:** To add two cells on the same hosts, start the first before adding the second, or list the hosts twice in one call.
