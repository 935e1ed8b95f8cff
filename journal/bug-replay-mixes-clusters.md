# `replay` mixed the nodes of a cluster and of its restored copy

- **Found by** an independent test of the operator's tools.
- **Showed:** with one restored node beside two original ones, it wrote 6 of 18 fills and exited with 0.
- **Cause:** nothing compared the nodes' cluster ids.
- **Fix:** `replay` and `audit` exit with 2 and name the clusters.
- **Test:** `StoredClusterTest.refusesNodesOfTwoClusters`, which failed without the fix.
