# The order of operator changes

## Problem

An independent check reversed an acknowledged derating in two ways. A node that was partitioned from the leader answered 503
for a 100 kW limit, but its request stayed in a TCP buffer and executed after the heal, over a later 3 kW limit. And a
forwarding node that was stopped while the leader died retried a call that had already executed: 100, 3, 100. Operations had no
id and no order. They were called idempotent, which holds only when nothing executes between two attempts.

## First design: tickets (0.1.0 and 0.2.0)

HTTP clients sent no id, so the node supplied the order. A change was sent only after the shard had committed a ticket for it. The shard recorded what each
change overwrote (kind, market, range of times or device hashes), and refused an older ticket where they overlapped.

None of the rejected options was built; each fails on a case that can be written down.

| Option | Verdict |
|---|---|
| An id and a table of executed ids | Stops the repeat, but not a first execution that arrives late |
| A deadline in each request | Needs agreed clocks, and a call can still be overtaken inside its 10 s |
| Compare-and-set on a version per market | Of two concurrent calls it refuses whichever commits second, which can be the later derating. Concurrent supply for different slots would conflict too |
| Order by market time alone | A simulated clock stands still during a load, and a derating would depend on the clocks |
| **A ticket from the shard before the change is sent** | Kept |

The ticket worked for a node's own retries, and each further case needed more inference:

| Case | Added | What stayed wrong |
|---|---|---|
| A call waits for its ticket behind a partition | An age in each request, and a start in market time | Three special cases for clocks that stop, restart or run fast |
| A call waits in the socket of a stopped node | Probes through the HTTP selector, the workers and the gRPC event loops | A gRPC call on a new connection was still dated on arrival |
| A scenario is sent again | A change time for every period of every value | An older file with equal row times overwrote values |
| The earlier release had no record of a value | Inferred times, and a test of whether a row relaxes | Five known issues, two of which could overload a network |
| Enrolments and removals | A range of device hashes | Unrelated devices got 409, because ten hashes span most of the range |

No ticket helps against the caller's own repeat: 90, 5, 90 kW has the bytes of a deliberate restoration. The mistake was to keep an API in which one
call can lift a restriction without naming it, and then to guess the intent.

## Second design: the call names what it changes

| Option | Why not |
|---|---|
| A key alone | Stops a repeat, but not a first execution that arrives late |
| Compare-and-set on every write | Refuses whichever of two calls commits second, which can be the later derating |
| Equality with one version for each market | The daily forecast would refuse a concurrent margin, and one enrolment another |
| Require a version or an issue time on every write | Breaks every plain forecast, enrolment and token call, although none of those lifts a limit |
| The record in the shard's snapshot header, as the ledger was | It would be encoded in one piece, about 30 MB at 9,000 feeders by estimate, and need its own export in a move |
| **Ids for limits, issue times for publications, and versions for the rest** | Built |

A derating commutes with everything, so it needs no version, which answers the objection to compare-and-set. Each market has a `ChangeLog` in its own state, and the
control state has one. One structure serves the record, the keys and the versions: a call is outdated if a retained change of the same subject has a later version, or
if the log no longer reaches back to its version. Each kind has its own size budget, or forecasts would evict the changes of limits within two weeks.

The version is the existing `requestedVersion`. A second counter would have been simpler in the engine, but callers would have sent the wrong one. Supply and devices
therefore raise it without making the market pending.

A node reads the version for a call that has none, and sends it marked as implicit. That fences its own retries as the ticket did, with a read in place of a log entry, and permits
no lower margin. A change with the same values is no conflict. Otherwise a caller's retry would get 409 whenever its first attempt executed in between.

The default issue time is the shard's last stamp plus 1 ms, not the clock of the node that took the call. Two nodes' clocks can order two consecutive uploads wrongly, and the second would be
dropped. The extra millisecond lets an upload win against a row while a simulated clock stands still.

### The stall probes had to stay

The first version deleted them, on the argument that a call which is still open is concurrent with a later one, and can no longer lift a limit or a margin. An independent test
stopped a node for 5 s with plain calls in its socket. When it resumed, they lowered a forecast from 9 to 1 kW, enrolled a removed device again and reset a parameter, each over an acknowledged change.

| Option | Why not |
|---|---|
| Refuse every plain write just after a stall, or after a slow read | A busy machine or a failover would refuse calls that conflict with nothing |
| Refuse every plain write that overwrites | Breaks each daily forecast |
| Retry an implicit conflict inside the node | Removes the remaining 409s, and is the same reversal |
| **Read the version as of the call's arrival** | Built |

The log has each change's time, so the age only selects a version, and everything after that read is free of clocks. A publication gets a version only if its market has changed since it arrived.

### Clocks that differ after a restart

Any node dates a control change, and any other reads the version. After a restart of all nodes their simulated clocks are halted at different stamps until readings have spread. A call
on the slower node then seemed older than a change that had been acknowledged seconds before, and got 409. `VersionHistoryTest` sets up those clocks; the real runs were not traced.

| Option | Why not |
|---|---|
| Advance the clock to the change's stamp | The period then starts after every change, also one that did overtake the call |
| Date control changes by the wall clocks | A second agreed clock, with its own error of up to a round trip |
| **The version is at least the one that the node had received when the call arrived** | Built |

That bound needs no agreed clock, and cannot cover a change that was sent after the call. A change is acknowledged only once every reachable node has it, so the clocks now decide only for a node that
missed the announcement and has not caught up.

### The age went out of date in a queue

A fault check on starved nodes, with no fault, saw a revoked token return. The request for the version states the call's age, and the node read it only when its one
thread for operator calls was free, here after an `AddFeeder`. The call then seemed younger by that wait. The client repeated a read that had taken over 250 ms, but
only once, and used the second answer however late it was. A shard's read had the same error, for its wait for the read barrier. The run was not traced; `ChangeOrderTest` reproduces
the queue and the two late reads separately.

| Option | Why not |
|---|---|
| The node adds its own wait, and nothing else | Misses retries and time in a socket |
| Repeat until a read is fast | Never ends on a slow link, or behind a busy thread |
| Always add the whole round trip to the age | A caller's own previous change then conflicts whenever a read is slow |
| **The node adds and reports its wait. The client repeats the read until the age covers the rest of the round trip** | Built |

From the third read on, the age includes the shorter of the last two transit times, so a slow link costs three reads. The accepted error fell from 250 to 100 ms, because
with an unnoticed stall of 300 ms and the clocks' tolerance of 100 ms it exceeded the promised half second.

### The command line read its version too late

A command read the present version, and sent it as `If-Match`. With the first node stopped for 18 s, that read returned the version of a later change, and an explicit version also
bypasses the stall probes. Seven kinds of command reversed an acknowledged change. Each batch of an import had the same error, since it was a call of its own.

| Option | Why not |
|---|---|
| Fail a command whose read was slow | A failover would refuse commands that conflict with nothing |
| Send the command's age with the write, and no version | A write that the network delays is then dated late, and may lower a margin |
| Read the version through the Java client | Each command would start gRPC too |
| **The client's dated read over HTTP (`/v1/changes/version`), from the start of the process** | Built |

`measure` reads the clock in the same way. A command also probes the nodes, and uses the first that responds, since the kernel accepts connections for a stopped process. The probe alone would
have hidden the bug from the test that found it, so `DelayedCommandTest` stalls the only node. The dashboard sends the version of the ratings that its confirmation showed, because its
automatic repeat after a 503 was dated anew.

`switch --confirm` and `--abandon` without `--to` still sent no version, because `If-Match` also permits ending another token's switch. They compared versions before the write instead,
so a write that the network delayed ended a later switch of the same token. They now send `startVersion` in the body, which reaches the shard as an implicit version: it orders the call, and permits nothing.

### Uploading 9,000 forecasts

The aim was 10 s. Three nodes, each with all 9,312 markets, and the client shared four cores. Nearly 90% of a node's samples were in ticks, not in applying the forecasts: a change of a
supply point's base load reprices all its feeders, and each request then waited behind such a tick.

| Version | Until stored | Until effective |
|---|---|---|
| Rows in file order, 17 requests for each shard, the engine with a slice for each feeder | Not measured | 33 to 52 s |
| Packed half hours and requests grouped by root, 5 requests for each shard, the engine with one supply position | 11 to 21 s | 19 to 25 s |
| The same with six requests in flight for each shard. Dropped | 14 to 21 s | 13 s, one run |

The engine changed between the first two rows, so the gain of the packing alone is unknown. Requests in flight did not help, because the cores were full: an upload costs each node about 20 s of CPU, and the
client 4 s before its first request. A cell with its documented share of 2,250 feeders took 4 to 8 s.

A second profile, on three nodes and twelve busy cores, had 90% of the apply time in ticks and 8% in the forecasts themselves. Feeders' reports are 21%, and the rest is spread over summaries, clearing and signals.
The command needs 4 to 6 s of CPU, of which 1.3 s read the file.

| Change, alone | Result |
|---|---|
| Requests of up to 256 KiB, 1 MiB and 2 MiB, four alternating uploads each | 9.7 to 17.0, 9.6 to 15.6 and 10.4 to 16.8 s. Dropped. **Wrong guess:** that each tree was still repriced by several requests. One already holds 730 feeders |
| A feeder's report of one row cleared the demand of all earlier slots | Fixed. It was 3% of the apply time in the profile, which is too little to show in wall times |
| The optimizing compiler for the command, three dry runs | 6.8 to 7.5 s of CPU against 4.4 to 4.5, and no shorter. Dropped |
| The serial collector with a young generation of 256 MB | 3.9 to 4.1 s of CPU, and about 0.6 s shorter. Dropped: a fixed size does not fit small heaps |

What stands in the way: a changed forecast changes every row of its feeder's capacity and of its tree's prices, and one tick does all that for a request's feeders. Commands wait for that tick.
Spreading it over ticks needs a budget like the one for curtailments, and was not built.

### Reruns after an upgrade

The first design left four known issues where 0.1.0 had no record of a change. Their triggers were tried again on that release's stored cluster, with `cluster load` and `fleet`.

| Row from before the upgrade | Result |
|---|---|
| A limit above a stored one | Both exist, and the lower applies |
| A limit of which the cluster has no trace, as after an operator's removal | It applies, and is listed. A removed and an unsent row leave the same bytes, so this is the restrictive reading |
| Supply that differs from the stored value | It is skipped with a warning |
| Base load below an operator's correction | **A bug:** it applied without a warning, and freed headroom. A file's time had changed from its first supply row's to that of its first registration, and 0.1.0 registered none |

[Every file](bugs/bug-original-base-load-file.md) of a cluster that 0.1.0 loaded now has the issue time 0. It fills gaps, and a differing row gets a warning.

### Token secrets

The ticket carried the seed from which a repeated `CreateToken` got the same secret. The secret is now an HMAC, under the caller's own token, of the name, the key and the
version of the change. Without the version, a key that is reused after its record has been evicted would revive a revoked secret.

## Pause

A pause was a flag in each node's memory, and `resume` cleared it only on the nodes that it could reach. Putting the flag in the
control state would have made a pause survive the restart of an upgrade, which the documented steps rely on to end it. The
control state counts resumes instead, and a node's pause holds only for the count at which it began. That also fences a delayed
pause request.

## Cursors

After a restore the history reuses the lost offsets. A separate epoch field would protect only clients that learn to send it,
so the epoch is in the high bits of each position. A cursor from before the backup stays valid, and one in the lost range is
refused. For two restores of one backup, see [bug-15-forced-recovery.md](bugs/bug-15-forced-recovery.md).
