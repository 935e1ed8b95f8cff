# Replacement selected a spare with a full disk

- **Found by** an independent test of the operator's tools.
- **Showed:** on five nodes, a node with a full disk was drained, and another was killed. The drained node became the replacement and could not join, while a healthy
  spare stayed idle. The cell kept two copies.
- **Cause:** `MembershipChanges.replaceNode` took the first serving spare, and a reachable node is never replaced.
- **Fix:** a spare must also report `DISK_OK`.
- **Test:** `ReplacementTest.spareWithAFullDiskIsPassedOver`, which failed without the condition.
- **Cost:** a cell waits for a spare with at least 2 GiB free. A disk that fills after its selection still needs a drain.
