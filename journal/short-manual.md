# What the manual keeps

The operator's and the integrator's pages had 28,000 words, in which each procedure stood among its corner cases. They are now seven runbooks and twelve reference pages,
of about 10,000 words. A command's corner cases are in its `--help`, and a field's in `openapi.yaml` or the `.proto` files, all of which ship in the archive.
[The measurements](operation-times.md) have their own file. The sections below explain mechanisms that no user has to act on. They describe release 0.3.0 before its speed work.

## Placement

A cell is three nodes that hold the same three shards and lead one each. The remaining nodes are spares, which serve the
APIs and hold no replica. After a failover, leadership returns to the preferred node once it has caught up.

Markets are balanced over the shards by device count and by the parents' work. A parent stays with its feeders if that leaves the shard within 5%
of the mean. Otherwise its feeders are spread over several shards. A new feeder joins its parent's shard unless that is
over the same bound.

## The control shard

The first cell also replicates the membership, the placement, the market parameters, the clock's definition and the token
hashes. Every node caches this state on disk and follows it by long polls, one request per 5 s when idle. The polls form a tree
with 16 children to a node. A node passes over an ancestor that is down or cut off from the control shard.

| Without a control leader | |
|---|---|
| Continue | Trading and reads on the other shards, authentication, routing, `cluster status`, and node restarts in a complete cell, even with an empty disk |
| Fail as unavailable | Loading, adding a feeder, changing parameters, managing tokens, replacing nodes, and backups |

Adding a feeder takes several steps on several shards. If the call fails as unavailable, repeat it: until then it may be
partly applied. A parameter change is one commit on the control shard. Each shard's leader then applies it, also after an
outage. The call waits up to 5 s for the present leaders, and `cluster status` lists a shard that still lacks the change.

## Planning a rebalance

`cluster rebalance` reads each market's event count and each machine's CPU time twice, `--sample-seconds` apart (default 10).

| Quantity | Estimate |
|---|---|
| A market's load | `20 + devices + 100 × events per second`, so size and traffic weigh the same at one event per second for 100 devices |
| A parent's extra load | 0.05% of a mean shard per child, and 0.5% more per child that is not a feeder. The initial placement counts this too |
| A machine's speed | The utilization that the median machine would have with the same markets, divided by its own. The kernel, other processes and stolen time count |
| A machine's capacity | Its speed less a fixed 0.2, kept within 0.3 to 1.5 times the median's |
| A shard's target | In proportion to the capacity of its slowest machine, because every replica must be able to apply every command |

Sample under steady load, with most machines 50 to 80% busy. The JIT compiler distorts a sample for about a minute after a start, and
also just after moves. A saturated machine may be slower than it seems, and needs a second run.

A machine counts as median if it is unreachable, nearly empty, not on Linux or under a container's CPU quota. All count as equal with
`--ignore-cpu`, or if the median utilization is under 30%. **A rebalance at a quiet time therefore undoes one made at the peak.**

The plan aims to bring every shard within `--tolerance-percent` (default 5) of its target:

1. Whole substations, with their feeders, pass from shards above their targets to those below.
2. Where none fits, single feeders do.
3. A split substation's feeders return to its shard if both shards stay within the tolerance.

```
SHARD  MARKETS   DEVICES  EVENTS/S   CPU   LOAD  TARGET  PLANNED
    1       68     31058      8772   38%    97%    122%     123%
    2       94     42684     11413   70%    90%     51%      50%
    3       98     42820     12419   48%    97%     90%      91%
    ...
```

`CPU` is the utilization of the shard's busiest machine. The last three columns are shares of the mean load.

Both commands split their work into moves of at most 32 markets and 16,000 devices. A feeder is never split. A shard takes
part in one move at a time, and moves between different shards run concurrently. Concurrent moves share their entries in the control
shard. Those are 3 ms per node apart, and at most 1 s, which can add as much to a market's pause.

## Steps of a move

The source shard's leader drives a move. Each step is a log entry, and a new leader continues from what the logs say.

| Step | Log | Effect | The markets |
|---|---|---|---|
| Record | Control | Gives the move a rising id | trade on the source |
| Copy | Destination | Appends the markets' past events to its history | trade on the source |
| Freeze | Source | Encodes and removes the markets, and keeps the encoding | pause |
| Import | Destination | Takes the last events and the encoding, checks them and adds the markets. It keeps their ledger rows until all replicas of the source have the freeze | run on the destination |
| Route | Control | Points the routing table, and with it summaries and signals, at the destination | receive commands again |
| Release | Source | Ends the freeze. It keeps the encoding until all replicas of the destination have the markets | |
| Finish | Control | Frees both shards for another move | |

A market never has two owners: its encoding exists only after the source has committed the freeze, and the source takes it
back only after the destination has committed a rejection. Shards ignore the steps of an earlier move or phase.

| Failure | Result |
|---|---|
| A leader of any of the three shards dies or pauses | The move continues after the election |
| The destination has no leader for 20 s before the freeze | The move fails, and the markets never pause |
| A supply round has not ended, and a feeder's offer to it exceeds its part of a narrow tranche | The move waits for that round's result, and the markets trade |
| The control shard has no leader before the freeze | The move waits, and the markets trade |
| One of the three shards loses its majority between freeze and route | The moving markets pause until it is back |
| The destination rejects the import, as for too many markets | The source resumes the markets, and the move fails |

The pause during a lost majority cannot be shortened. A source that gets no answer cannot know whether the destination has
imported the markets and is trading, so to resume them could sell their headroom twice. The source therefore checks both other
shards just before the freeze. Only an outage that begins within the measured pause extends it.

## A move, seen by a client

The Java client, and so the HTTP API, `fleet` and `bench`, follow a move by themselves. A caller sees a delay, or a
retryable failure (HTTP 503) if the pause outlasts its timeout.

| Promise | Mechanism, for other gRPC clients |
|---|---|
| A device in transit is never unknown | A frozen shard answers `moving` or `UNAVAILABLE` for any id that it lacks. After the release, `min_routing_version` shows that the client's table is too old |
| Commands execute once and in order | Send a feeder's unanswered commands to the new shard in order. A repeat returns the first decision there |
| A device's events are gapless from any retained point | The destination has a copy of all retained events |
| A subscription delivers each event once and in order | Copies are not streamed. Both histories have a `MarketMove`; on the destination, wait there until the source is read up to `source_position` |
| Settlement counts each posting once | A shard reports the postings that it made, also for a feeder that has left. Sum all shards |

An import voids the destination's current quotes, like a change of leader, and issues new ones in the same log entry.

## Forced recovery

Each recovery has an epoch, a number that the cluster's directory issues. The highest epoch wins, and a replica of a lower one stops
at its first contact with it. **Until that contact a group that still has a majority keeps trading**, so stop the lost nodes first.

```sh
gridmarket cluster issue-epoch --cluster cluster      # where the cluster was created; it prints, say, 3
systemctl stop gridmarket                             # on the survivor
sudo -u gridmarket gridmarket cluster force-recovery /var/lib/gridmarket/node --epoch 3 --accept-data-loss
systemctl start gridmarket
```

1. Without `--accept-data-loss` the command only prints where each log ends, and the node's epoch. If that epoch is higher than the issued one, repeat `issue-epoch` with `--above`.
2. If the cell has the control shard, the command writes a new operator token to `data/recovery-token`. Move it to `operatorToken` in `cluster.json`.
3. Start the survivor from that very directory; a copy waits for its former peers. So does a survivor that restarts before another node has joined it. In both cases, repeat the steps with a new epoch.
4. Confirm the recovery.

On the host that has the cluster's directory, omit `issue-epoch` and `--epoch`. The command then issues the epoch and updates `cluster.json` itself.

The survivor has the only copy until its peers or spares have caught up. A former peer that returns quarantines its log.
Drains, replacements, removals and moves that the survivor had missed are repeated from what the other nodes know:

| Missed move | Result |
|---|---|
| Between other cells | Nothing is lost |
| Out of the recovered cell | The market stays on its destination, with its orders, its devices' events and its settlement |
| Into the recovered cell | The source takes the market back as it left, and it needs a confirmation |

If the survivor had also missed trades of a market that then left, `GET /v1/events` from an earlier cursor is refused, and `audit` fails because it
cannot check them. Settlement and `replay` take them from the history that moved with the market. For settlement that covers every move within
`settlement_retention_days`, and a shard copies up to 8 MiB of it a second. Until then, or beyond the retention, `cluster status` names the period, its settlement gets 410, and `replay` exits with 2.

## Measurements

```sh
gridmarket measure north-1=46.2 north-2=-3.5
curl -H "Authorization: Bearer $TOKEN" "$URL/v1/measurements" \
  -d '{"measurements": [{"marketId": "north-1", "time": "2030-01-15T18:00:10Z", "powerKw": 46.2}]}'
```

A measurement is the total flow through a node, negative for export. Send all nodes in one call, about every 10 s, with a token that may upload forecasts.
A node's **expected flow** is its forecast plus its committed flow. What a measurement shows beyond that, in either direction, is a **reduction** of that
node's capacity in the running and the next slot, and curtails like a derating. It changes no price of energy and no ancestor's capacity.

| Case | Effect |
|---|---|
| The flow exceeds the highest expected flow of the last 60 s | The reduction rises to the difference. It never adds to the last one, so a lagging meter does not curtail twice |
| The flow falls | The reduction falls to the difference from the lowest expected flow since it last rose, within 60 s. Devices that follow a curtailment thus free nothing |
| It would fall by less than `deadband_permille` of the flow | It stays for up to five minutes, so that noise does not refill and curtail in turn |
| The forecast of the running slot changes, at or below the node | The load that a measurement of this half hour has shown stays reserved, and counts once. So a lower forecast raises the reduction at once, and a higher one lowers it |
| A feeder below the node is switched | Until the confirmation its flow is expected on the old path, where its absence frees nothing. On the new path it is a reduction, except as far as the old parent's measurement lacks it. The confirmation frees what the old path's last measurement did not show |
| The meter is silent for 60 s | The measurement is `stale`, and raises an alert. The reduction stays, and moves on with the slots, until a fresh measurement arrives |
| A measurement arrives over 60 s late | It counts in `staleCount`, and changes no capacity. `measure` exits with 1 |
| It is older than the stored one | It is ignored, so a call can be repeated. One with the same time replaces the stored one |
| It is over 60 s ahead, or names an unknown market | The whole call is refused |

These are seconds of market time. A fill over part of the running slot counts as expected until it ends. A market shows its `measurement` with both reductions, and
`GET /v1/markets?state=` takes `stale_measurement` and `measured_overload`. A node that has had a measurement stays metered until it is retired, and then ignores them. Measurements have no version, and are not in the record.

## Repeats and versions

Every write takes two headers. The command line, the dashboard and the Java client send a key with each call. The command line and
the Java client also read and send the version, except for limits, which have ids. The Java client and `--file` send the issue time in its place for base load and supply.

| Header | Option | Effect |
|---|---|---|
| `Idempotency-Key` | `--idempotency-key` | A repeat by the same token, through any node, succeeds without executing again. It returns the same `limitId` or token secret, so use random keys. The same key with another request for that market gets 400 |
| `If-Match` | `--if-match` | The call gets 412 if what it overwrites has changed since that version: the market's limits or margin, or the same periods, devices, parameters or token. A lower margin and `replace` get 400 without it |

A market's version is the `ETag` and the `requestedVersion` of its `limits` and `change` resources, and the `ETag` of the market itself.
`/v1/parameters` and `/v1/tokens` return the version for both. A forced recovery outdates all earlier versions, and a restore those of the markets.

For a call with neither a version nor an issue time, the node reads the version that was current when the call arrived. So after a 503 or a timeout any call may still
execute, but never over a later change of the same thing. Calls that overlap and start within half a second of each other may execute in either order.

| A call without a version | Result |
|---|---|
| Another change of the same thing executes while it is open | 409 |
| It waited in a stopped or stalled node, and the same thing was changed during the stall | 503, because the node cannot tell which came first. It did not execute |
| The caller repeats it without a key | A new change, so read the present value first |

An added limit can execute after any later change, and lifts none of them.

## Trust between nodes

Nodes trust each other fully. A relay passes the hash of its caller's token to the leader's node, and both check that token for each message. A gateway checks each caller's role and device scope, and then uses a token that the leader's node
issued to it over the peer port. Such a token permits no operator call and exists only in memory.

SOFAJRaft's generated protobuf code predates the fix for a denial of service by crafted
messages. Only the peer port reaches that code, and `jvm.options` turns off protobuf's warning about it.

## The Java client's paths

A token's commands and its first event subscription use one stream for each cell, to the relay of any of
the cell's nodes. A change of path keeps each device's order and repeats no event.

| Case | Path |
|---|---|
| The stream ends, or is silent for 0.75 s | The cell's next node. Each further failure doubles the timeout, up to 6 s |
| The relay still ends a shard's calls, or has never responded, 0.2 s after the client has found one | A direct stream to that leader for 10 to 20 s, and the next node for the other shards |
| A further subscription, or one to a single feeder | Direct streams |

A relay adds a few milliseconds, and leaving one that is itself frozen or cut off takes up to half a second longer than an
election. `withPath(Path.DIRECT)` avoids both, at two messages for each shard and round.
Queries, quote subscriptions and the lookups of `submitNext` and `submit` always go to a shard's leader, and wait while the client cannot reach it.

## The audit's methods and tolerances

| Check | Method |
|---|---|
| Limits | Sums the events' schedule changes up the network, across shards, and compares them with the limits, margins and base loads in the logged operations. It checks each slot's last instant after every entry, and every instant of the final schedule. Base load alone may exceed a limit, but then no fill below the node may flow in that direction. Below an effective outage, the final schedule has no buy and no sell |
| Measured reductions | Once a market reports that its flow fits a reduction, the last instants of both slots fit it after every entry. An unchanged reduction fits within 60 s, counted as for a pending change. Its size is the replayed market's |
| Pending changes | A limit, margin or forecast takes effect within 60 s of real time, counted in ticks. The count restarts while any market is unreachable or recovers |
| Dropped inputs | No input of the retained logs was left out because it made the engine throw |
| Event sequences | Each device's events are numbered 1, 2, 3 and so on |
| One decision | Each device's decisions carry consecutive command sequences. An executed command has one decision, and a repeat has none |
| Quote age | A fill states an age of at most 1 s. Its quote version is also that of a tick in the same term, stamped at most 1 s earlier |
| Schedules | A change lies in one slot, does not start in the past, and has the energy of its power and duration |
| Money | Recomputes device accounts from the events, and the others from the postings. Each must equal the reported settlement, and each slot must balance. The report prints the total unfunded premium |
| Supply cost | Prices each trade on the logged publications and forecasts of its time. In each final slot, the supplier has exactly that merit-order cost. A trade while a change spreads, for at least a minute, may be on either curve. Slots traded before the retained logs are skipped |
| Device payments | In each slot, a tree's devices pay at least that cost, without release margins. The check allows for rounding to whole Wh, and for rent on a feeder that base load overloads. It allows any published price for a trade while a new curve or placement spreads, and for relief whose buyer was late, met a removal, a device change with a release or a change of that slot's capacity, or was still due when the logs end |
| Replica logs | Entries with the same index and term are equal on all replicas, and so are entries that two replicas both show as committed. Each state hash that a leader logged is one of the replay's. Every logged message comes from an entry in its sender's log |
| History | Each replica's stored history is, byte for byte, a prefix of the replayed one. After its last snapshot, a gap or zeros from a power loss end it |
| Moves | A market leaves only the shard that owns it, and arrives once. No repair of a move is repeated. A digest of its copied events equals that of the originals |

The shards' entries are merged in causal order: an entry follows those that produced its messages, and a market arrives
after it has left. Market time orders the rest. Clock skew between shards therefore cannot make a safe run look overloaded.

A changed limit, margin or base load binds from the moment at which its market reports it effective. While it is pending, the
audit applies the looser of the old and new values.

A new publication, forecast or placement is in transit for at least 60 s of market time, and until every shard has twice been connected
and without a pending change for 8 s of real time. A trade in that period may have any price between the old and new curves.

The checks of events, limits and money are in `org.gridmarket.core.audit`, and need no cluster. `PlantedFaultTest`,
`FlowAuditTest`, `SupplyAuditTest`, `FlowMergerTest`, `MoveAuditTest`, `StampAuditTest` and `AuditTest` show that they fail on planted faults.

## Which lines the importer makes nodes

A limit bounds the net flow into its node. A line further down also carries what the rest of that node sends the other way:
generation beside it adds to its import, and load beside it adds to its export. The line shares the node's limit only if, in each direction,
either all that is below it fits its own rating, or its spare rating covers that opposite flow.

The bounds are the stored powers, the selected day's peaks and the devices' ratings. In a model without devices, each load may
import any amount. A device that is added later has no bus, so put batteries and large chargers into the model, and import it again.

## The model of the built-in scenarios

Feeders differ in size, device mix and amendment rate. A home keeps its arrival and departure habits and one service
level: 15% gold, 55% silver and 30% bronze.

| Device | Share | Daily orders |
|---|---|---|
| EV | 45% | On three days in four, a mean of 14 kWh by departure. 8% of vehicles first sell into the peak |
| Heat pump | 20% | One for the evening and one for the night, larger in cold weather |
| Battery | 12% | Sells in the evening and buys at night |
| Hot water | 23% | A mean of 5 kWh by the morning |

In `export-congestion` half of the devices are batteries, sellers offer at midday, and half of the tanks heat then.

- Every command is feasible for its device from the time at which it is sent.
- An order has a mean of three amendments, with a heavy tail. 7% of orders are cancelled.
- 10% of silver and 40% of bronze orders have a limit price. Gold orders have none.
- Windows start and end on any minute, and many have begun. Orders that relieve the congested direction use whole half
  hours, because only a whole slot gives relief.
- Supply is a merit order of seven tranches, republished every three hours. It always covers the root's limit.
- Each day one feeder and one substation in every hundred lose 20% to 50% of their headroom for one to two hours, with
  5 to 60 minutes of notice.

## The fleet's live models

Each model plans every five minutes of market time. It compares its demand with its open order, and places, amends or
cancels when they differ. A change of energy under 10% or 0.2 kWh sends no command.

| Device | State | Order | Reaction to the quote |
|---|---|---|---|
| EV | Charge; plugged in or away | 90% by its morning departure. It cancels when it leaves on an errand | While over half full with four hours to spare, its limit price is the night's mean |
| Heat pump | Indoor temperature, with one thermal mass, on a winter day | The energy to reach its setpoint within a three-hour window | Moves the setpoint by up to 1 K, by how much dearer the next window is |
| Battery | Charge | Buys or sells within a three-hour window | Trades when the window's price differs from the next day's mean by its margin, and cancels when the difference reverses |
| Hot-water tank | Water temperature; a draw each morning and evening | 58 °C by the next draw | Heats to 68 °C when the price is 20% below the day's mean |

A model draws exactly the power of its firm schedule, as far as it has received it. While the cluster is unreachable it
keeps following that schedule and sends no further command. A restarted fleet recovers orders and schedules from the
history, but starts from a new physical state.

To embed a fleet:

```java
try (LiveFleet fleet = LiveFleet.start(ClusterFile.read(path), scenario, LiveFleetOptions.DEFAULTS)) {
    fleet.triggerWindDrop();
    fleet.triggerHerd();
    FleetFigures figures = fleet.getFigures();
}
```

## Virtual time

Each supply point is one shard with its own clock. As on a cluster with the same `--clock-speed`, a tick falls every
250 ms of monotonic time, which also measures quote age, and market time runs X times as fast. For ten seconds after a supply
publication or a limit event the speed is 1, so that the change spreads as it would in real time. Commands always execute at
their own time.

A tick is skipped when the shard reports that it would change nothing, except for the last tick before an input. Messages between markets arrive without delay or loss, so
a cluster's fills differ in detail from those of a simulation.

Orders are streamed in and fills are sorted on disk in the output directory. Memory grows with the devices, one day's
orders, the orders that fell short, and nodes times slots. Set the heap with `GRIDMARKET_JAVA_OPTIONS=-Xmx8g`.

## The dashboard's source

The files are plain ES modules in `gridmarket-gateway/src/main/resources/org/gridmarket/gateway/dashboard`, listed in
`Dashboard.java`. `.ci/run scripts` checks them with Biome and `tsc`. `DashboardTest` uses them against six nodes, and is
skipped unless `chromium` and `chromedriver` are on `PATH`. No other browser is tested.

## Validation of OpenADR

`OpenAdrApiTest` validates a running cluster's responses, errors included, against the OpenADR Alliance's `openadr3.yaml`.
That file is not in the repository: the test skips those cases unless it is at the path in `Specification.java`.
The test makes one correction in memory. The published schema requires a
VEN's `objectType` to be both one of the object types and `BL_VEN_REQUEST`, which is not one of them, and likewise for a
resource. This server sends `VEN` and `RESOURCE`.
