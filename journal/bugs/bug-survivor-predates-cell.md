# A survivor whose disk predates a cell keeps the markets that moved there

- **Found by** a review of the project's own records. **It is open.**
- **Shows:** a forced recovery from an old copy of a control node's disk, while a later cell is down and both peers have lost their disks. A market that had moved to that cell is then on two shards.
- **Cause:** a recovered shard drops departed markets once, after asking the shards that the control state knows. The later cell returns to that state only when it hears of the recovery.
- **Fixed in part:** a market that such a disk lacks [can be added again](bug-lost-markets.md).
- **Considered, and not built:** `force-recovery` could take the cells from the bundles in the cluster's directory. A survivor's host may lack it, and a cell that never started would block the recovery for ever.
  Dropping the outdated copy later needs a repair of the events that it has emitted meanwhile.
- **Test:** `LostCellTest.survivorFromBeforeACellDropsTheMarketsThatMovedThere` is an expected failure.
