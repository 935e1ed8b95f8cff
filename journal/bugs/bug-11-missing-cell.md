# `replay` accepted a directory without a whole cell

- **Found by** an independent test of recovery.
- **Showed:** with one of two cells' directories, `replay` exited with 0 and omitted fills, and `audit` crashed.
- **Cause:** both took the set of shards from the directories that they found.
- **Fix:** `StoredCluster` compares that set with the newest stored control state. Both commands exit with 2, and name each missing shard and its nodes.
- **Test:** `StoredClusterTest`. It tests the new class, so it cannot run without the fix.
- **Further cases,** from an independent test of that fix: `replay` exited with 0 on a copy without `*.log` files or without a control state. Both
  now give 2. One damaged history file stopped `replay` and crashed `audit`; they now continue in another replica, or name the file.
  `AuditTest` and `StoredClusterTest` fail without these fixes.
- **After a forced recovery,** that check took the former peers' longer histories for missing entries, as `audit` already had. Both now ignore
  the histories of an earlier recovery epoch. A case of `NodeReturnTest` fails without that.
- **Cost:** a copy of only the `shards/` directories is refused. `audit` exits with 1 for missing log files, which look like lost entries.
