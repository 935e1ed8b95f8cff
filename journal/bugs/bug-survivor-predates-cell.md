# A survivor whose disk predates a cell kept the markets that moved there

- **Found by** a review of the project's own records.
- **Showed:** a forced recovery from an old copy of a control node's disk, while a later cell was down and both peers had lost their disks. A market that had moved to that cell was then on two shards.
- **Cause:** a recovered shard drops departed markets once, after asking the shards that the control state knows. The later cell returns to that state only when it hears of the recovery.
- **Fix:** `force-recovery` logs the number of cells in the cluster's directory, and the recovered shards plan nothing until the control state lists as many started ones. The later cell's nodes supply the rest, as they did before.
  On a host without that directory, `--cells` takes the number, which `issue-epoch` prints. No data on that host can tell it.
- **Rejected:** dropping the outdated copy later, which needs a repair of the events that it has emitted meanwhile.
- **Test:** `LostCellTest.survivorFromBeforeACellDropsTheMarketsThatMovedThere`, which was an expected failure.
- **Cost:** a cell that has never run blocks the recovery, until it starts or the command is repeated with a lower `--cells`. `cluster status` says so.
- **Later:** [the epoch carries the count](bug-epoch-omits-cell-count.md).
