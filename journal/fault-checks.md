# Checking real processes from the clients' side

## Problem

The engine's simulation has no disk, socket or thread, and the replication tests have no market. `audit` reads only the
logs, so it cannot see an acknowledged entry that all replicas have forgotten. Something had to compare what clients were told
with what the cluster kept. [docs/promises.md](../docs/promises.md) has the result and the current figures.

## Options

The rejected ones were ruled out by argument.

| Question | Choice | Rejected |
|---|---|---|
| How is a history judged? | Online, with one hash per event. Each device has one writer and gapless sequences, so the only legal order is known | A linearizability search, which needs a model of the market and short histories |
| What was a parent's flow? | Per feeder, the range of values between a sample's start and the delivery of all that a later read covers. The ranges' sum must overlap the limits | Summing by arrival or by market time: a delayed release or a skewed clock looks like an overload |
| How do partitions work? | A proxy per directed link, which holds bytes and delivers them late. A preloaded `connect` redirects to it | Packet filters need root. An address override would be a test switch in the product |
| How do disks fail? | The same library fails or delays `write` and `fsync`, and journals each file's synced size, so a power loss can cut the rest | A small tmpfs needs root, and cannot fail an fsync |
| What is a failover time? | The longest wait of any command at an affected feeder, from its intended send time | The time to a new leader, which omits the client's search and the backlog |

## What it found

No run has shown a lost, duplicated or reordered command, or an overload. These defects did appear:

| Symptom | Cause | Fix |
|---|---|---|
| Failovers of 3.8 and 6.1 s | Split votes, sometimes twice in a row. Both followers time out together and grant each other's pre-vote | `PreVoteArbiter`: the lower node id proceeds, and the other waits 250 ms. Vote timeouts fell from 23 in 200 faults to 1 in the next 124, and none in 100 kills and pauses. The machine was busier before the change |
| A stalled disk stopped a shard for 4.5 s, although a leader needs no fsync of its own to commit | By the logs and the library's source: another shard wrote a vote under the library's lock, and a status request waited for that lock on an event loop | A replica's status takes no lock |
| A node that restarted on a full disk exited and stayed down (seed 6) | It could not write its process id | It retries every 2 s. The same seed passes |
| A stalled disk stopped a shard for the whole 90 s timeout (seed 13) | A regression from the shared directory below: the first snapshot fsynced it on the apply thread. The leader's heartbeats continued, so nobody replaced it | That fsync moved to the background. A leader whose append has waited 3 s also stops sending, whatever else is blocked |
| A backup failed because another cell was electing a leader (seed 12) | It read the status once | It waits up to 10 s for leaders |

Reading the replication module for the list of promises found more:

| Defect | Fix |
|---|---|
| A replica with one damaged file discarded its whole log, even if it held the only copy of an entry | It waits for a peer with a log as complete. A log that no longer loads has no known end, so two faults at once can still lose entries |
| A byte flipped in an archive file stayed unnoticed until a peer needed the file. Each snapshot verified one random file | `SnapshotScrubber` verifies all of them after a start and daily |
| Each snapshot linked every retained file again, and an import read them all | One shared directory, named by content. With 10,000 history files a snapshot took 613, 804 and 708 ms, and now takes 45, 57 and 46 ms, run alternately. The manifest still grows with the count |
| Any certificate of the cluster could act as any node | Both ends compare the common name with the node id |
| The library took SIGUSR2 from Flight Recorder | `SignalGuard` |
| A replay can end in entries that nobody saw | Not removable: an entry on one disk is either in flight or acknowledged with its other copy rolled back. `replay` keeps them and prints their number |

The earlier benchmark's failovers of 1.8 and 2.5 s fit a split vote. Its 14 s stall has no logs and did not recur after a single
kill. `OVERLAPPING` produces such waits when a node dies while another is still starting, which is the rejoin gate's price.

## Seeds 101 to 105

Two of five runs passed. Seed 103 failed `RECOVERY`; seeds 102 and 105 hung, and were stopped after a thread dump. No client saw
a wrong answer, but these three runs did not reach the replay and the audit.

| Symptom | Cause | Fix |
|---|---|---|
| The control shard stayed leaderless after `all_disks_full` (seed 102, after 79 faults) | A write failed during an election. The handler waited in the library's `getLastLogId` for a log manager that had stopped, the replica's restart waited for the handler, and its peers waited for its rejoin report | `RaftEndpoint.close` interrupts a handler after one election timeout |
| A backup hung until the 5 minute client timeout (seed 103, after 35 faults). Seed 105 hung in the same read, after 43 | A source node restarted and forgot its export. That was reported as `UNAVAILABLE`, which the client retries | The node reports a lost export in its response, and the backup starts again |

With both fixes, seeds 106 to 108 each ran 18 faults of `backup_without_leader`, `all_disks_full` and `torn_log`. Two passed.
In seed 107 repeated restarts used up the backup's three attempts; with a five minute limit instead, that seed passes.

The test for the first defect corrected its diagnosis. After a failed append the library's disk thread has a null last id,
throws on the query, and never answers it. An election timer asks the same question, and two lost timer threads would have
ended all campaigns on the node. Each timer now has a thread that its group interrupts when it stops.

| Test | Without the fix |
|---|---|
| `FailedWriteElectionTest`, handler not interrupted | `stop` hangs until the 90 s timeout |
| The same, timer not interrupted | A thread still waits after 60 s |
| `MaintenanceTest`, lost export reported as an error | The backup fails at the client's timeout |
| `RestoredHeadroomTest`, with no reconciliation of allowances | Two feeders keep 7 kW each under a 10 kW limit, after a restore and after a forced recovery |

The test suite found two more: the bundle's `-Xms` exceeded the `-Xmx` of `demo` and `fault-check`, so no node started; and
`bench` waited five minutes for a dead node on a loaded cluster.

On two cores of the busy machine, `mvn verify` without the core's tests took 536 s in one fork, and 535 s without the
optimizing compiler. With two forks, and with the core's tests, it took 515 and 543 s.

## Review of a changed test

"Keep test reads from overlapping a snapshot restore" changed `RandomFaultTest`'s fixture after a failure. A model that had
not written it reviewed the change, and found it as strict. The assertion, seeds, workload and timeouts are the same. The lock
excludes only the state between `clear()` and the end of one restore; a restore that lost values would still fail, because the
copy is not retried. The product has no such race: `ShardState` is closed before a restore and replaced whole.

## Review of later test changes

The reviewer was a model that had written none of them.

| Change | Finding |
|---|---|
| `ShardServicesTest` waits for any later quote update and any heartbeat | **Weaker**: nothing bounded the ticks between updates. The time-based interval that it allowed for had already been reverted. The original assertions are back |
| `RecoveryTest` waits for the scrubber to quarantine an archive file | As strict. Both assertions remain, and the values are now checked after the repair |
| `ShardCluster` passes a read barrier before a snapshot | Stricter: each snapshot covers every acknowledged entry |
| `TestClient` waits for the first quotes | Setup only. It fails if none comes |
| `AuditTest` waits for both shards' history | Stricter |
| `TestGrid` imports one replica's encoding | Right. It had imported the market twice |
| The planted money error strikes an account's first posting | Still one unit, and now always injected |
| `BenchChecksTest` matches a reworded message | The same check |

`RejoinTest` failed once after a leader's step-down had moved to two election timeouts. It took the cut-off node, still leading
its old term, for a newly elected leader. With that node made the leader first, both cases failed. The test now requires that
no other term has a leader, that the node's term is unchanged, and that it steps down.

## Review of the rejoin test and the progress check

The reviewer was a model that had written none of the changes.

| Change | Finding |
|---|---|
| `RejoinTest`, above | As strict. Any election raises the term, which the test forbids twice |
| The timeout below a 500 W step covers 30 kW | Twice as long, and right: the first could not be met at 1.75 s a turn |
| The step is taken over the whole slot, and at any node with two children | **Weaker**: one slow node let any market stall for up to 600 s. A timeout now extends only to 10 s after the last event |
| A node that may have confirmed a change counts with the market's own capacity | **Weaker**: with retained capacity removed from the engine, seeds 59 and 679 stalled and passed. The check now subtracts only the forecasts that an ancestor may have confirmed, and both fail |
| `TickSchedulingTest` allows 7 ticks, not 4 | Looser by design: the routine scan budget was halved, so 20,000 queued orders react 0.75 s later |

With both repairs, seeds 1 to 100,000 on the engine of `d9a25a1` had no safety violation. Twelve needed 61 to 153 s, and three
had no safe step. **Four failed**, each with a change that stays pending:

| Seeds | Under the weaker check | State |
|---|---|---|
| 23317, 77356 | Failed too | An excess of 2 W and of 240 W at the root |
| 23150, 57998 | Passed | A node's capacity rose while a pending forecast held it below zero, so it retained nothing for that forecast's curtailment |

All four have since been [fixed](deterministic-simulation.md#the-last-five-in-200000).

## A planted bug that went unnoticed

At `78bc48a`, ten cuts did not reveal the regrant before release. The workload saturated every slot that it touched, so a cut-off
feeder had almost no unsold allowance for its parent to grant twice.

| Workload | Seeds that caught it | Overload |
|---|---|---|
| As it was | 0 of 1 | |
| No holdback for gold | 1 of 2, in the audit | 0.2% in its first example |
| That, and a herd of gold buys in each new slot eight hours ahead | 3 of 3, in the clients' samples, after 23 to 51 s | At least 0.4% to 4.4% |

## Review of the planted bugs' expectations

Two lists in `tools/plant_faults.py` were widened after a run. A model that had not written them found both additions right
in substance and too broad in form, because a promise's name covers several checks.

| Addition | Why it is right | What it also accepted | Now |
|---|---|---|---|
| `QUOTES` for lost data | One version with two sets of prices means that a published entry was replaced | An expired or mispriced quote | Only the reissued version |
| `AUDIT` for a regrant before release | The audit checks the same limits, after every entry | Any of the audit's other checks, and an engine exception | Only its `LIMITS` |

All nine bugs were caught on the first run with the narrower lists. The missing fsync ran twice, and showed once as a stale
read and once as a reissued version.

## Wrong guesses

- That the clients' samples would catch a regrant before release. The overloads that the audit listed were about 0.5% and
  brief, and only the audit saw them; in a second run the samples did. Both checks stay.
- That a missing fsync would show as a changed event. The stream failed first, on a position that no longer existed, and was
  reported as a failure to recover. It now counts as lost data. In the next run a reissued quote version showed first, so
  the script accepts that too.
- That a client would see a snapshot without fairness history. The outvoted replica repairs itself first, so the check also
  reads the nodes' logs.
- That a backup could run while markets move. The cluster refuses that by design, so the two are checked in separate runs.
- That a lower limit would make the supply point bind in the final schedule. On a simulated clock it peaks between 85% and 95%, while substations
  reach 94% to 100% and feeders 100%.

## Seeds 201 to 209

[Failover time](failover-time.md) has the causes of the long waits in these runs.

| Seed | Build | Nodes | Options | Faults | Result |
|---|---|---|---|---|---|
| 201 | `f6009f8` | 7 | `--tls` | 70 | Passed |
| 202 | `f6009f8` | 7 | `--moves` | 70 | Passed |
| 203 | Between the fixes | 3 | Five kinds of leader fault | 50 | Passed |
| 204 | Twice between the fixes, then `9f259f8` | 3 | `--moves`, seven kinds | 3 × 49 | Passed |
| 205 | Between the fixes | 3 | `--moves`, `stalled_disk` | 12 | Passed |
| 206 | `9f259f8` | 7 | `--tls` | 60 | Passed |
| 207 | The same, with the snapshot trigger in CPU time | 7 | `--moves` | 58 | Passed |
| 208 | `8ddb69c` | 7 | | 60 | Passed |
| 209 | `8ddb69c` | 7 | `--moves --tls` | 58 | Passed |

On eight shared cores, the seven kinds of leader fault in seed 204 took at most 1.77 s, and a kill at most 1.23 s. In seeds 206 to
209, faults that left a majority took up to 5.65 s on cold JVMs, and up to 12.46 s for a market that moved while the other cell
had no majority. In seeds 206 and 207, `overlapping` took up to 23.79 s.

## Seeds 401 to 426

Each run has 60 faults on seven nodes. Seeds 401 to 407 shared their cores with builds and simulations, at load averages up to
110. A paused leader then cost up to 3.9 s.

| Seeds | Build | Options | Faults | Result |
|---|---|---|---|---|
| 401 | `d9a25a1` | | 45 | **Failed** `RECOVERY` |
| 402 to 407 | `d9a25a1` | Three with `--moves`, two with `--tls`, one with `--clock-speed 1` | 360 | Passed |
| 401, 411 to 414, 416 | `1e9b129`, with the fix and the herd | Two with `--moves`, two with `--tls`, one with `--clock-speed 1` | 360 | Passed |
| 417 to 419, 421 to 426 | `dc927e7` | Various | 540 | Passed |

In seed 401 a backup started while `overlapping` left the other cell without a leader. It gave up after 10 s, although it would
have retried a restarted source for five minutes. It now waits as long for a leader, which `ClusterBackupTest` checks.

## Expiry under faults

With `--retention-seconds`, every claim that an event has expired is compared with the send time of the last command before it. The
final reading pages through each device's retained events, and the replay may lack only rows before its stated time.

| Seed | Result |
|---|---|
| 801 | **Failed** `RECOVERY`, on a defect in the [snapshot copy](catching-up.md#what-failed) |
| 801, with that fixed | **Failed** `AUDIT` with 105 stale quotes. The audit was wrong: a log that starts at a snapshot has fills before its first tick, on quotes issued before it. Those versions are now valid for the log's first second, in its first term |
| 801 to 803, with both fixed | Passed 112 faults and 276 moves |

A planted tenth of the retention went unnoticed in its first run, in which nothing expired at all: 20 s at 2,000 commands/s
gave too few snapshots. Its run now has 6,000 commands/s and kills leaders.

## Review of the changes from `7492a19` to `65f4756`

The reviewer was a model that had written none of them. The changed tests that are not listed gained assertions, or followed an interface.

| Change | Finding |
|---|---|
| `TickSchedulingTest` allows 13 ticks for 20,000 queued orders, not 7 | **Weaker** for no reason: the final budget needs 6. It is 7 again |
| It allows 9 ticks for the gate, not 3 | Follows the documented 80 ms between reviews, which needs 8. It is now 8 |
| The audit accepts a history gap before an unsynced segment | **Weaker** than a power loss needs: it accepted the loss of the snapshot's last segment. A gap must now start after the snapshot's bytes |
| It accepts zeros in unsynced history | Right, since a restart regenerates those bytes. At an entry's end one zero suffices, and that replica's later bytes go unchecked |
| `StampAudit` accepts quotes from before a retained log | Right, and only for one second of one term. Each fill's stated age is still checked |
| A repeat may expire, and a replay may lack old fills | Each expiry is checked against the retention. Replay is as strict as before without `--retention-seconds` |
| `MoneyCheck` shares the benchmark's comparison | The same two equalities |
| `DemandCapTest`, `SequencerTest`, and the demo's gold order | Follow deliberate changes of behaviour |
| `ProgressChecker`, `MaintenanceTest`'s failed backup, and `run_failure_scenario.py` | Stricter |

Reading the changes to replication, storage and the price round found no defect. It did find gaps in the checks:

| Gap | Result |
|---|---|
| The determinism properties never run between ticks. They passed with a scan budget missing from snapshots, and with a scan that skipped copy-on-write | `TickSchedulingTest` now fails on each |
| Their trees are small | Once, two shards of 150,000 devices ran three seeds of 3 million commands, across gates and slot closes. One was restored 369 times. Events and snapshots stayed equal |
| No test turned batched apply on | `RandomFaultTest` has a second case with it. A run copies about five snapshots |
| `DETERMINISM` read a node's log only when a fault of its cell ended | It reads all logs at the end too |
| No test reaches the fallback from direct I/O | Run once on Java 17 and 25, with a preloaded `open` that refuses `O_DIRECT`, and on tmpfs. Content and checksums were right |

## Seeds 1001 to 1013

Each seed ran once, with 687 faults in all. Seeds 1001 to 1009 had 5.6 million decisions, 10,087 curtailments,
402 moves, 883 attempts to copy a follower's snapshot and 20,085 expiry checks. Every promise had assertions. `FAILOVER` had the fewest, 12.

| Commit | Faults per run | Seeds and their options |
|---|---|---|
| `0b2d36a` | 63 | 1001; 1002 `--moves --tls`; 1003 `--retention-seconds 20` |
| `7938627` | 63 | 1004 `--tls --clock-speed 1`; 1005 `--moves`; 1006 `--tls --retention-seconds 20` |
| `b00fb1b` | 63 | 1007; 1008 `--moves --retention-seconds 20`; 1009 `--clock-speed 1` |
| `dd91f55` | 30 | 1010 `--nodes 4 --rate 6000` |
| `65f4756` | 30 | 1011; 1012 `--moves --tls`; 1013 `--clock-speed 1 --retention-seconds 20` |

Seed 1013 **failed** `FAILOVER` with 5.95 s, and passed every other check. The kill was its first fault, 10 s into the load, and the
shard had a new leader after 1.23 s. In the second before the kill, the median wait was already 5.9 s and the worst 7.0 s. Three clusters had
started at once on cores that also ran a build and a planted bug. Three seconds after the kill the worst wait was 0.6 s. The check
is unchanged: it still starts a fault as soon as each feeder has decided one new command, however late.

The planted missing rejoin gate failed the check, but as `RECOVERY`, so the script counted a miss. The shard had rewritten its history
past the client's position, which then lay inside a record and not beyond the end. That now counts as lost data too. Three
more runs all showed a stale read first, so none has exercised the new case.

## Where seed 1013's wait was

The run used UTC, so each fill's time splits its command's wait. These are the medians, in ms, of the commands answered in one second.
The kill came at 9.9 s.

| Second of the load | Lines that the checker recorded | Due until sent | Sent until stamped by the leader | Stamped until the answer was recorded |
|---|---|---|---|---|
| 1 | 330 | 469 | 193 | 1,322 |
| 5 | 3,447 | 2,663 | 53 | 2,505 |
| 9 | 7,858 | 2,734 | 65 | 3,122 |
| 12 | 12,658 | 75 | 38 | 543 |
| 14 | 7,883 | 20 | 34 | 113 |

Half of the wait passed before the client library had the command. A leader stamps commands only while fewer than eight entries are
unapplied, so stamps within 65 ms show that the shards kept up. The backlog was in the checker, which formats, compresses and checks
every observation under one lock, on a JVM that was still cold. The earlier guess, cold nodes, was wrong.

The first fault now waits for one second in which every feeder decides and no command has waited 1 s. The limit and the measurement are unchanged.

## Review of the damaged leader's test and the zero-filled history

The reviewer was a model that had written neither change.

| Change | Finding |
|---|---|
| `RecoveryTest` waits for the damaged leader to stop (`08353f4`) | As strict, and that race loses nothing. With 300 ms inserted before the stop, 10 of 10 runs of the old sequence ended in a quarantine with every value on all three replicas: the leader had first sent its entries to the third. That order now has its own test |
| The code under that test | **Could lose acknowledged entries.** A second `reportCorruption`, while the replica waited, reset the end of its damaged log to zero. It then quarantined the only copy. A new test reproduced this. The end now survives later reports |
| The audit compares past zero-filled bytes (`fe60d87`) | Stricter after the zeros, where it had checked nothing. **Weaker** at them: one zeroed byte in unsynced history passed, where 32 were needed before. Zeros must now reach the end of a 512-byte sector or of the file, as those of a lost write do. This has not met a real power loss |

`FailoverTest.leaderKeepsItsLogWhileAFollowerInstallsASnapshot` failed once meanwhile. The isolated follower ended with the whole log and no
snapshot, so the install that the test awaits never came. It did not recur in 150 repetitions. The test now waits until the leader has marked that follower unresponsive.

## Seeds 1201 to 1211

Each seed ran once, and [all passed](#the-runs-of-release-010): 686 faults, 500 of them on the final build, with 6.7 million decisions and
10,781 curtailments. Every promise had assertions; `CUT_OFF_TRADING` had 22 and `FAILOVER` 24. The core's simulation ran on the same cores
at the lowest priority, and seeds 50,000,001 to 50,050,000 passed in both profiles.

In seed 1211, at a load average over 50, two faults that left a majority passed 2 s: `block_leader_input` and `empty_disks_in_turn`. `FAILOVER` does not judge those kinds.
One `slow_writes` with `--moves` took 7.85 s, while the other cell had no majority for 7.79 s.

## Tight seed 40052034

A derating stayed pending with 3,218 W netted across the root. By its effective settings, the root could import −2,209 W and export −1,235 W, so no step was safe.
The model said 2,670 W, because it credited 4,879 W of generation from a new feeder's *second* pending forecast. Only the first has no older value to stay within,
as the model's own comment said. It now stops after the first. Two planted bugs compared the models on tight seeds 1 to 1,500:

| Bug | Seeds that failed before | Now |
|---|---|---|
| No retained capacity | 2, on progress | The same 2 |
| A new feeder's later forecasts replace the first at once | 0 | 15, on `FLOW_WITHIN_LIMITS` |

## Review of the changes from `1b6416f` to `bb8e7fd`

The reviewer was a model that had written none of them. The changed tests that are not listed gained assertions, or followed an interface.

| Change | Finding |
|---|---|
| The herd is 1.4 times a measured capacity | Right for the recovery time, which a larger backlog cannot meet. **Weaker** for memory and quote age: the larger calibration herds were not judged, and one of that size had retained 577 MiB. They are now |
| Three nodes on one core are no longer a default herd | **Weaker**. That case still fails, as the manual says |
| The first fault waits for a warm-up | As strict for every fault. No fault now meets the first seconds of the load |
| `RationingTest` replaces two tests of bronze ranks | Follows a changed rule. Bronze must still rank below equal silver, and a served ratio replaces the lower bound on its rank |
| `ReferenceFeeder` counts only an order's highest part-slot fill; `NettingTest` expects 2 Wh less | Follow changed rules. `NodeModel` still sums the events' power at every instant, so an overlap would show |
| `ShardServicesTest` expects quotes on every tick | Stricter |
| The audit's zeros and duplicate intervals | Stricter |
| `FailoverTest` waits for the leader to miss its follower; `RecoveryTest` has helpers | Setup only. The assertions are the same |
| `ScriptedCluster` finds no device in a stale read | As strict for the linearizable fallback. The client's own tests never see a stale read succeed |
| `etcd_benchmark.py` counts failures | Its percentiles omit them, which favours etcd |

The herding scenario ran once afterwards, with seed 1220, and **failed**: no attempt got retry-after. The calibration measured 264,651 commands/s
with its generator up to 10 s late. The nodes then decided 318,688, so the herd was 1.16 times the capacity. Its p99 of 2,056 ms would have needed a retry-after
under the old rule too. Admission sees only the shard's queue, and where the other second passed is not known.

Reading the product's changes found no defect:

| Code | Why it holds |
|---|---|
| Move ids | The highest id stays on a market until a higher one replaces it, and no market is removed. A forced recovery skips 2³² versions, more than the ids that it can lose. Each planner in a batch sees the earlier ones' changes |
| `LeadershipTransfers` | It only starts ordinary elections, so a wrong decision costs time and no data |
| `onTermEnd` | It stops a leader only of that term or an earlier one, and once. Replies still follow commit. Summaries and signals that go unsent count as lost messages. Only `slow_writes` exercises the server's side of it |

## The runs of release 0.1.0

All eleven runs passed, with 686 faults and 855 market moves. Two ran at a time, each on six cores of a shared 32-core virtual machine.

```sh
./gridmarket fault-check --faults FAULTS --seed SEED OPTIONS
```

| Commit | Faults per run | Seeds and their options |
|---|---|---|
| `2671b97` | 62 | 1201; 1202 `--moves --tls`; 1206 `--tls --clock-speed 1` |
| `bb8e7fd` | 62 | 1203 `--clock-speed 1`; 1204 `--moves --retention-seconds 20`; 1205 `--tls`; 1207 `--moves`; 1208 `--retention-seconds 20`; 1209 `--moves --clock-speed 1` |
| `bb8e7fd` | 64 | 1210 `--moves --tls`; 1211 |

The wait is the longest of any command at an affected feeder. The target after a leader's death is 2 s, and `FAILOVER` enforces it for
`kill_leader` and `slow_writes`. Each kind ran about 12 times without moves, and 10 times with them. The machine's load average was about 40 to 65.

| Kind | Fault | Median wait, s | Worst wait, s | Worst with `--moves` ‡, s |
|---|---|---|---|---|
| `kill_leader` | SIGKILL of a shard's leader | 1.22 | 1.44 | 1.36 |
| `pause_leader` | SIGSTOP until another node leads | 1.26 | 1.61 | 1.34 |
| `pause_leader_briefly` | SIGSTOP that ends near the election | 1.20 | 1.54 | 1.61 |
| `isolate_leader` | Two-way partition | 1.34 | 1.96 | 1.32 |
| `block_leader_output` | The leader only receives | 1.17 | 1.52 | 1.46 |
| `block_leader_input` | The leader only sends | 1.48 | 2.27 | 1.61 |
| `stalled_disk` | No fsync returns | 0.20 | 0.73 | 1.20 |
| `kill_during_recovery` | A second kill during catch-up | 1.23 | 1.54 | 5.83 |
| `cut_one_link` | Two nodes reach only the third | 0.13 | 1.09 | 1.24 |
| `close_connections` | Ten closures of a node's connections | 0.26 | 0.47 | 0.94 |
| `cut_parents` | One cell cut from the rest for 8 to 12 s | 0.20 | 0.43 | 10.78 |
| `clock_jump` | One wall clock off by up to a day | 0.25 | 0.54 | 0.36 |
| `old_disk` | Restart from an earlier copy | 1.22 | 1.30 | 8.86 |
| `empty_disk` | Restart without data | 1.22 | 1.52 | 1.71 |
| `empty_disks_in_turn` | The same for all three replicas | 1.43 | 2.20 | 10.07 |
| `torn_log` | A log's tail cut or overwritten | 1.25 | 1.46 | 9.44 |
| `corrupt_file` | A byte inverted, or a file deleted | 1.27 | 1.49 | 5.16 |
| `slow_disk` | 50 to 800 ms per fsync | 0.19 | 0.28 | 1.02 |
| `slow_writes` | 125 ms to 8 s per write, for 13 to 15 s | 0.81 | 1.47 | 7.85 |
| `full_disk` | Writes fail with ENOSPC | 0.24 | 1.36 | 0.71 |
| `failing_fsync` | Fsyncs fail with EIO | 0.23 | 1.00 | 1.11 |
| `replace_all_in_turn` | Each node of a cell dies, and a spare replaces it | 1.27 | 1.98 | 1.89 |
| `backup_without_leader` | A backup while one node is dead | 1.23 | 1.73 | Not run |
| `all_disks_full` | ENOSPC on a whole cell † | 3.98 | 5.00 | 5.23 |
| `power_loss` | A cell is killed and loses unsynced bytes † | 5.92 | 7.20 | 8.67 |
| `restart_all` | Every node is killed † | 7.88 | 10.58 | 10.60 |
| `crash_during_drain` | Every node loses power while replicas move to a spare † | 8.17 | 10.86 | 14.04 |
| `old_disk_partitioned` | Old disk, with the only other current replica unreachable † | 7.76 | 9.17 | 9.50 |
| `empty_disk_partitioned` | The same with an empty disk † | 8.52 | 13.49 | 13.39 |
| `old_disk_full_restart` | A cell restarts with one old and one lagging disk † | 6.46 | 8.23 | 9.69 |
| `overlapping` | 25 random faults and repairs, with no wait for recovery † | 10.15 | 16.31 | 20.07 |

† The fault removes the majority, so the wait includes the fault's own duration.

‡ Markets move between the cells, so a wait can include time on the other cell while that has no majority.

At `bb8e7fd`, `FaultSimulationTest` passed 50,000 fresh standard seeds and 50,000 tight ones. Later runs are in
[operator-fault-checks.md](operator-fault-checks.md).

## The workload's publications have no retry

`Workload.publishSupply` ends the run if it is refused as `SUPERSEDED`. Its calls are serialized, the operators publish to another supply point, and lossy recoveries start after the workload has ended.
No change of the same supply can therefore overlap, and a retry would hide a wrong refusal.

By the code, one sequence could still fail a correct system. A call is over 100 ms old when it reads the market's version. Another change of that market has executed meanwhile, so the call carries the version. A forced recovery then
outdates that version before the next request executes. The last window is one round trip, and no run has hit it.
