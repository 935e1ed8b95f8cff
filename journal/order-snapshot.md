# A snapshot of live orders with an exact cursor

## Problem

An aggregator that crashed had to call `GET /v1/devices/{id}` for each device: about 470 s for 200,000, by extrapolation. No cursor matched
those reads, and events carry changes, not schedules, so one event applied twice or not at all leaves a wrong schedule for good.

## Options

Only the last was built. The others fail on a count, not on a measurement.

| Option | Verdict |
|---|---|
| Copy a shard's devices under its lock | Exact, but the shard stops for the whole copy: at about 3 µs a device, 1 s for the 333,000 devices of a full shard |
| Take the cursor first, page through the devices, and let the client skip events up to each `lastEventSequence` | No buffer, but every client must deduplicate, and a client that forgets fails silently |
| The same, with each page's position inside the cursor | The cursor grows with the feeders, and every event path must filter by it, across moves too |
| Copy on write, as a shard's snapshot does | It puts a hook on the order path, and under load commands touch every market at once, so the pause is that of the first option |
| Read again what has changed, until nothing has | Chosen |

## Design

It is the pre-copy of a virtual machine's live migration. A device's row already holds the position of its last event, so "changed since
position P" is one comparison, and needs neither the history nor any state on the leader. The first pass reads in slices of about 250 devices
under the fair lock. Each later pass reads what changed since the pass before it began. A pass that fits one slice saw no log entry, so the
copy is then exact at that position. Such a slice may hold about 4,000 devices, because a shard with a backlog applies one whole entry between two slices.
The passes of one response follow each other on the leader, so a round trip does not delay convergence.

- **Arrivals.** Copied events have positions from before the arrival, so an arrived feeder's devices would look unchanged. A pass reads them all.
- **Transfers.** A device that a later pass finds with another owner is sent as an empty entry. Otherwise its cancelled order would stay in the copy.
- **Several shards.** Their positions need not be simultaneous unless a market moves. The client therefore completes every shard twice, and
  accepts when no shard's move id or phase has changed in between.
- **Cost.** A later version replaces an earlier one, so nothing can be sent before the end. The gateway holds the encoded pages, under a quota.
  In exchange a failure has a status code instead of a broken stream. Sending shard by shard would need a twelfth of the memory, but a move
  between two shards' turns would abort the response.

The times are in [operation-times.md](operation-times.md#live-orders). JSON costs two thirds of the HTTP call: gRPC takes 1.5 s where HTTP takes 3.5 s.

## Tests

`OrderSnapshotTest` applies the events from each cursor to its snapshot, under trading and moves. It fails if arrivals are ignored.
**Wrong guess:** that it would also fail if a scan completed after any pass. It does not, because the second round repairs that. A test of
the single scan does. `fault-check` compares a snapshot with the delivered events every 2 s.

## Many exports at once

100 aggregators read 10,000 orders each at the peak, on three pinned nodes. Single runs on a shared virtual machine whose speed varied by a factor of two. Each row is on top of the one before.

| Change | First done, s | Last done, s | Failed requests |
|---|---|---|---|
| None, by the independent test | Never | Never | Over 600 |
| An index by owner and id, cancellation, and no limit of 30 s | 82, 30 | 156, 45 | 603, 43 |
| A response shrinks with the calls that wait | 52 | 74 | 0 |
| Three exports at a time on a node, for 2 s each | 46, 45 | 79, 84 | 10, 0 |
| Two at a time for 10 s, slices of 750 devices instead of 250, and loops in place of streams | 8 | 26 | 0 |

On an idle machine the last was done after [18 to 21 s](work-budgets.md#against-the-last-build).

**Wrong guess:** that visiting foreign devices was the whole cost. Without it, a call still waited over its timeout of 10 s behind 99 others, and its export began again. A profile of elapsed time then showed the scan
waiting for the shard's lock half of the time, because a busy shard applies an entry between two slices. Turns of 2 s therefore ended before their scans, and all exports ran at once again.
Long scans also read again what has changed meanwhile, which was about half of the devices.

The index is a sorted array of a feeder's rows, built by the first search after an enrolment or a transfer. A search is a quarter of a scan, nearly all in cache misses. A first pass charges each feeder, which bounds the indexes that one slice builds.

Later passes are now kept as pages too, and read newest first, so that every page can go to a file. Compressing the pages would only have moved the limit. Only a few exports of a role may have a file, and none may leave under 3 GiB or a quarter of the disk free.
