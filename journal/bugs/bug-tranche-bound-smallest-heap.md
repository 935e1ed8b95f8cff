# The bound on tranches ignored nodes with less memory

- **Found by** reading, after [the bound was added](bug-limits-exhaust-memory.md).
- **Cause:** It used the heap and the market count of the root's leader. A follower or another cell with a smaller heap or more markets got curves beyond its share.
- **Fix:** Each second, a node reports its memory per market to the nodes of its own shards and of their markets' ancestors. Admission uses the least report of the last 10 s.
- **Tests:** `FullDiskTest.smallestHeapBoundsTheTranches` failed with the reports ignored. `CurveMemoryExchangeTest` covers other cells and the expiry.
- **Real processes:** With 160 MiB heaps in one cell and 512 MiB in the root's, the bound was 71 tranches before and 22 after.
- **Cost:** One small message a second to each of those nodes. A cluster with unequal nodes refuses some publications that it took before.
- **Not covered:** A node that is down or cut off, and the first second after a node starts or receives markets.
