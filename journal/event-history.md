# Event history

## Problem

A repeated command must get its first decision, and a device's events must be readable from any sequence. The budget of
500 bytes per device leaves no room for an index or for stored decisions.

## Options

| Option | Verdict |
|---|---|
| The last decision of each device, in memory | Not built. It answers only the last command, and clients pipeline |
| A key-value store by device and sequence | Not built. An insert per command, plus compaction, in a budget of 6.6 µs |
| One append-only file in which each event links to the device's previous one | Chosen: 8 bytes of state per device |

A run with 12.75 million events stored about 75 bytes per event, of which 16 are the record header.

## Walking the chain

A backward chain makes forward paging quadratic, and likewise the repeats of a busy device after a failover. Skip links
would need more state per device, or a disk read on the apply thread. The reader instead caches the position of every
16th event that it passes. One device with 64,000 events, three runs on a loaded machine:

| | Without the cache | With it |
|---|---|---|
| Read all events in pages of 1,000 | 3,366, 2,677, 3,186 ms | 698, 615, 415 ms |
| Repeat the last 2,000 commands | 3,277, 2,636, 2,984 ms | 154, 65, 78 ms |

## What else it holds

The first design stored only events and settled slots. An audit that starts at a snapshot then knows neither the network
nor the limits, because they were in deleted log entries, and taking them from the snapshot would trust the engine. So
the history also holds operations, except enrolments.

A subscriber chooses its start position, so a checksum failure there does not prove damage. Treating it as damage would
let any client make a replica discard its data. The reader first checks the segment from its start.

## Retention

At first nothing deleted old segments. At 75 bytes an event, 20 million events a day add 1.5 GB a day to one set of replicas.

| Option | Verdict |
|---|---|
| A log entry sets the start for all replicas | Not built. The leader would have to know the oldest archive among the replicas, and a lagging one could still need more |
| A second file sequence for operations and settlement, so that event segments can simply be deleted | Not built. It changes the apply path, and the audit needs the order between moves and events |
| Each replica compacts the segments that its oldest kept snapshot already had | Chosen. Positions do not change, and the result of an entry never depends on what a replica has deleted |

Three readers needed more than an error:

- A subscription holds a position on every shard, in case a feeder moves there, and advances only those that it reads. A plain
  comparison with the start would fail a healthy subscriber at its first move after a week. A compacted segment therefore
  records each feeder's last event position, and the subscription fails only if it would miss an event.
- A move checked that every event from the first was copied. Events can also expire between two deliveries, or a new leader
  can retain fewer. Each delivery now says whether its source has expired events, and only then may a chain restart.
- **Wrong guess:** that the audit needs no event from before its first log entry. Those events hold the fills of the next 36
  hours, without which a later release looks like an export. The limit check now starts one horizon later.

The period was at first measured on the replica's wall clock. One clock set a week ahead would have deleted events that were
minutes old, and a move or a snapshot transfer from that replica would have made the loss permanent. Its future timestamp would
then have stopped expiry. Market time resists one wrong clock, but runs faster in simulations. Each snapshot now records the
group's uptime instead. A restart forgets the uptime since the last snapshot, which only lengthens the retention.

[Statements](statements.md) outlive the events, and closed segments are [compressed](history-compression.md). Compacted segments are never deleted.
