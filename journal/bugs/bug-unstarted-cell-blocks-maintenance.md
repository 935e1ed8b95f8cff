# A cell that had never run blocked `pause` and `backup`, and could not be removed

- **Found by** a tester of [the count of cells](bug-survivor-predates-cell.md).
- **Showed:** after `add-nodes --new-cells` with a wrong host name, no backup or upgrade was possible any more.
- **Cause:** both waited for every shard, and no change removed one.
- **Fix:** a cell of which no shard has begun to open has never held a market. A pause and a backup ignore it while it has no leader, and `remove-node` removes it with its three nodes.
  Shard ids can then have gaps, so a new cell follows the highest id, and a restore keeps the stored ids. The removal is refused while a recovery misses a cell, because an old disk may only have forgotten the opening.
- **Test:** `NodeAdditionTest.cellThatHasNeverRunBlocksNoMaintenanceAndCanBeRemoved` replaces the expected failure, and failed without the fix.
- **Limit:** a cell that has opened stays. Its shards hold events and settlement.
