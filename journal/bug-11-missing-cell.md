# `replay` accepted a directory without a whole cell

- **Found by** an independent test of recovery.
- **Showed:** with one of two cells' directories, `replay` exited with 0 and omitted fills, and `audit` crashed.
- **Cause:** both took the set of shards from the directories that they found.
- **Fix:** `StoredCluster` compares that set with the newest stored control state. Both commands exit with 2, and name each missing shard and its nodes.
- **Test:** `StoredClusterTest`. It tests the new class, so it cannot run without the fix.
- **Cost:** none. A copy that holds no readable control state is not checked.
