# Catching up after a restart

[Backlogs](backlogs.md) has since replaced what this entry says of lagging followers, and their expected failures.

## Problem

With 1.3 million devices, a restarted node needed 100 s to lead again, and an empty one up to 204 s to be ready. Both applied
entries on a cold JVM, in competition with the live load. A leader takes snapshots rarely, so its own restart had the longest
replay. The library sends a snapshot only once the leader's log is compacted, and then sends that old one.

## Options

The rejected ones were ruled out by argument.

| Option | Verdict |
|---|---|
| More frequent snapshots | They cost CPU all the time, stall a leader's clients, and do nothing for the entries missed while down |
| A fresh snapshot from the leader, through the library | It stalls clients, and the library must first compact the log twice |
| A fresh snapshot from the other follower, before Raft starts | Chosen. The follower decides, from the CPU time that it spent on the same entries |

The price is that the replica acknowledges nothing during the copy. It therefore polls both peers, and gives up when either fails.

Each replica cuts its archive at its own snapshots, so a transfer used to download the whole archive again, up to two weeks of
entries. The importer now keeps its own files, and the reader skips the overlap.

A whole cell has no running follower. Two other causes applied there:

- Nine replicas replayed at equal priority, although clients wait for three. An elected replica now has normal priority.
- A snapshot's cost included all apply time while it was written, and the next one waited for ten times that cost. A starved
  snapshot thus postponed its successor almost for ever. Only the time above the entries' earlier mean counts now.

## Results

`tools/measure_recovery.py`, with the commands in [the manual](../docs/performance.md#failures-at-the-peak). One run each, not alternated,
on a shared machine. The old build is `7492a19`. No run had a violation or a failed command.

| Until | Before, s | After, s |
|---|---|---|
| A node that was down 40 s leads | 90.8 | 26.7 |
| A node with an empty disk leads | 35.5 | 27.6 |
| Three nodes on one core all have leaders | 140.1 | 60.7 |

The second row times only the shard that the node leads, so it does not reproduce the 204 s. Of the remaining 27 s, about 10 are the
JVM's start, and the rest is the copy, the load and the cold apply. In the third run the replicas replayed from the first entry, so its
gain comes from the priority; the corrected snapshot cost has a unit test and no measurement. The benchmark's p99 over the
first two restarts was 147 ms before and 158 ms after, in runs of 330 and 230 s.

## What failed

The first version passed its tests and failed on the first fault of `fault-check --seed 801`. The follower's snapshot was ahead of the
leader's next index. The library rejects an append from before the snapshot, so the leader stepped back and never advanced. The tests' entries
had all fitted in one request. `RaftMessages.dropEntriesInSnapshot` now removes the covered entries, and the test has more than one request.

The guess that low-priority snapshot threads had to be raised was not needed, and was not tried.

## The preferred leader first

With a million devices on a busy machine, a node led again after 38 and 32 s. Of the 32, the JVM and its heap took 7, the servers 3, the snapshots about 5, and the
entries that had arrived meanwhile 17. All three replicas applied those at nice 15, beside compilers at nice 6.

The replica that the node should lead now has normal priority, while no replica of the node is elected. One node was restarted six times, alternately with each build, after 2 s down.
The run had 400,000 devices, 6,000 commands/s and seed 7342, at a load average of 60 to 100. The measured build lacked the condition on elected replicas, which held throughout the catch-up.

| Build | From the start until it leads, s | Longest wait around the transfer, s |
|---|---|---|
| Before | 28.9, 30.2, 24.7 | 0.44, 0.34, 0.43 |
| After | 16.7, 16.2, 19.0 | 0.63, 0.47, 0.55 |

The survivor sheds its second shard 11 s sooner, and the price is a colder leader. When the node's other two replicas caught up was not measured.
**The target of 12 s is missed.** [The JVM's start](node-start.md) and the snapshots alone took 15 s with a million devices.
