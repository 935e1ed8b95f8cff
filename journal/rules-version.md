# Logs across releases

## Problem

A log stores inputs, so its meaning depends on the engine. An audit with a newer engine on an older log reported 1,188 false
violations. A restarted node would likewise have recomputed, with no error, fills that clients had already received.

## Options

| Option | Verdict |
|---|---|
| Ship every earlier engine | Allows rolling upgrades and a full replay, but each fix then needs a branch that is kept forever |
| Log outputs | Followers would need a second way to change the state, and replay would check nothing |
| A snapshot on SIGTERM | Not enough. The first node to stop is behind its peers, and the last holds entries that commit after the upgrade |
| Pause all leaders, then snapshot every replica at the same index | Chosen. It costs a stop of trading for each change of rules |

The pause is held in memory, so any start resumes trading. If it is skipped, the version in each entry turns a wrong answer
into a refusal.

## Details that were easy to miss

- A leader keeps the entries before its snapshot, and would send them to an empty replica, which must refuse them. The log
  now hides entries of other rules from Raft, so that replica receives the snapshot.
- Replay needs the state at the boundary. The first snapshot under new rules keeps its predecessor for the archive's retention.

`GoldenSnapshotTest` pins `MarketShard.RULES_VERSION` to a SHA-256 of the events, settlement and final state of 20 fault
simulations. A change of behaviour that those seeds reach fails it. So does a change to the simulation's own workload, which
needs only a new digest.
