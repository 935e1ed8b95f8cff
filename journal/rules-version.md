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

## Opening released data

Every version check was an equality, and a removed parameter made every snapshot unreadable. Readers now accept earlier
versions, and `fixtures/` holds a cluster and a backup that release 0.1.0 wrote. `ReleasedStateTest` opens its markets in 2 s,
for whoever changes engine state. `UpgradeTest` starts it, compares the API's answers with the release's, trades and audits.

- A release stores every parameter, defaults included, so a changed default never reaches an upgraded cluster, and a changed
  meaning is silently wrong. Migrating "values equal to the old default" would override an operator who chose that value.
  A parameter whose meaning changes gets a new key instead.
- The control state stays at format 1, because its changes only add fields. That keeps the way back open after an upgrade
  without a pause, in which the control shard runs while the market shards refuse.
- A node could refuse such an upgrade before it starts. But a node that returns with a disk from before a correct upgrade has
  the same log, and must recover from its peers. So the replicas refuse, and `cluster start` fails at once with their message,
  where it used to wait five minutes.
- As a zip the fixture took 5.7 MB. A solid xz archive shares the replicas' bytes, and takes 0.86 MB.

## Reaching every rule

Four of ten changed constants left that digest the same: its simulations lasted hours, and histories, caps and the cold start act over days.
The digest now adds two four-day fault simulations with every order's rank, advance limit and counted energy, and a second hash over the
values of all named integer constants. A hash of the bytecode would miss nothing, but would change with every refactoring and compiler.

`tools/mutate_rules.py` at 94a5104 raised each constant by a quarter, and swapped each `min` and `max` of the policy:

| Mutants | Behaviour hash differs | A simulation fails | Only the constants' hash differs | Undetected |
|---|---|---|---|---|
| 68 in the policy | 61 | 5 | 2 | 0 |
| 90 elsewhere | 36 | 8 | 46 | 0 |

The fourth column includes input limits and thresholds that need large books. It is overstated, because only the mutated file is recompiled,
and other classes keep the inlined value. Changed logic behind such a threshold can still pass unnoticed.
