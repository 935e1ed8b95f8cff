# Each snapshot left its blocks in the old generation

**Found by** the collector's log of a run of 330 s at 36,000 commands/s. A node's old generation grew by about 2 MiB in each young collection, but by 35 to 100 MiB in those during a snapshot.
Such steps were about half of the growth, which ends in a full collection of 0.5 s. Those young collections also took twice as long as the others.

**Cause.** The pool of blocks held weak references to `ByteBuffer`s. A snapshot overflows the survivor space, so a collection promotes the blocks' arrays, while their small wrappers still fit.
The next young collection freed the wrappers, and the pool lost arrays that stayed on the heap.

**Fix.** The pool refers to the arrays.

**Test.** `SnapshotBufferTest`, which now collects between its two snapshots.
