# `replay` mixed the nodes of a cluster and of its restored copy

- **Found by** an independent test of the operator's tools.
- **Showed:** with one restored node beside two original ones, it wrote 6 of 18 fills and exited with 0.
- **Cause:** nothing compared the nodes' cluster ids.
- **Fix:** `replay` and `audit` exit with 2 and name the clusters.
- **Test:** `StoredClusterTest.refusesNodesOfTwoClusters`, which failed without the fix.

A later test of the same kind named the parent of a local cluster and a backup. The search ended one level above the cluster's shards, so `replay` read only
the backup and exited with 0. It now refuses a search that finds only backups below the named directory. A first fix refused replicas one level
too deep, and an independent test passed it with two levels. `StoredClusterTest.refusesToReadOnlyTheBackupBesideACluster` failed without the fix.
