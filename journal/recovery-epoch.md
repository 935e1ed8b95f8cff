# One epoch for a recovery, and an operator who confirms it

## Problem

A restore or a forced recovery loses committed entries, and nothing in the system had the authority to say which history counts.
Each part inferred it, and independent tests broke each inference:

| Inference | Failure |
|---|---|
| The epoch follows the survivor's own | Two survivors got the same terms, and both led |
| The epoch is the number of 10 s intervals since 2025 | Two commands in one interval shared it, and a slow clock let the earlier recovery win |
| Link versions skip by market time | A second survivor with a simulated clock resumed below its peers, and still reconciled after 160 s |
| A later epoch restarts a replica, which then probes its members | A cell that had replaced the survivor never probed it. Both sides acknowledged orders |
| An event's time identifies it | A plain `after=N` skipped reissued events |
| The recovered state is right | A 0 kW limit became 90 kW, a revoked token bought 10 kWh, and status and `audit` passed |

No rule on the replicas can order two recoveries. Let A trade and die before B is recovered, or B before A, with the same clock readings: all
disks are equal in both histories, and the right winner differs.

## Who issues the epoch

| Option | Verdict |
|---|---|
| The control shard | It is often the shard that is lost |
| A number that the operator invents | Nothing stops a repeat |
| **A counter in the cluster's directory** | Kept. That directory already holds the certificate authority. A survivor's host may lack it, hence `issue-epoch` |

A replica stores a later epoch in its vote file, with the node that revealed it, before it stops. Without the stored epoch a restart
resumes the old log. Without the node, a replica that is no member of the recovered group has nobody to ask. A complete group that
hears nothing keeps committing, which no protocol can prevent.

I expected the counter to replace the random epoch numbers and shifts of history positions too. It cannot: two restores of one backup create two
directories, and both issue the same epoch. Cursors therefore carry a hash of the epoch and the new cluster's id, which also seeds those numbers.

## The hold

Keeping a market in its reconciling phase would have needed no new state. But that phase also reports an excess to the ancestors and blocks
releases, so deratings and cancels would have waited for the operator who is sending them. The hold is a flag of its own, which moves with the market.

A confirmation names each market and token with its epoch, as the operator saw them. A "confirmed epoch" in the control state was simpler, but would
also release a cell that starts later, and a market that its source takes back later, without anybody having seen their limits.

The hold first covered only the markets that existed at the recovery. A feeder that was added during it got no allowance, but crossed opposite orders.
A lost feeder that was added again below a healthy parent even traded in full, without the limits that it had lost. A new market now joins the hold
of its parent or of its shard. Passing the hold down in signals would also have stopped the feeders of healthy cells.

The first end-to-end test failed with 401 for the new token: two returning peers confirmed each other's old tokens before the survivor was up.
The secret now ends in its epoch, so such a node answers 503. The command also rewrites the survivor's cached state. Otherwise the survivor
adopted a peer's later state of the old epoch, learned of its own removal, and deleted the log that had just been recovered.

An unconfirmed token gets `UNAVAILABLE` over gRPC, because the Java client ends its streams on `UNAUTHENTICATED`, also for cells that lost nothing.

## Device cursors

After a recovery, `after=7` from before it and `after=7` from after it are the same request.

| Option | Verdict |
|---|---|
| Compare the event's time | It was exact only if the client sent the time, and cost a disk read for each poll |
| Skip event sequences by the epoch | Plain sequences would stay usable. But paging, moves, statements, the audit and every client rely on sequences without gaps |
| **Refuse a sequence without the market's epoch id** | Kept. A client that sends plain sequences must switch to cursors after its first recovery |

### Plain sequences, examined again

The refusal narrows `after=N` for good, so we looked for a rule that keeps it. **None keeps all three of** gapless sequences, a plain `after=N` for
every issued N, and no skipped event. Let a recovery leave a device at event R, and let the device then have events R+1 and R+2. One client has the new R+1 and
another the lost R+1. Both may hold the same token, and both send `after=R+1`. The first must get R+2, and the second must not. The cluster cannot know whether
a lost R+1 exists. Without gaps the next event has that number, so one of the three must go.

| Gives up | Option | Verdict |
|---|---|---|
| Gapless sequences | Each recovery jumps past anything issued | Sound only with a random jump, since two restores of one backup share an epoch. A client that pages by its event count, or checks for gaps as the released manual allows, then fails with no error that says what to send. So do our own subscription, `fleet`, the audit and the walk along a history chain. Not built |
| Safety | Accept N once the token has read the device again | Processes share tokens, and the mark would have to be replicated for each token and device |
| Safety | Accept N up to R, and return the later events | After a restore of an older backup and then of a newer one, a client passes the second recovery with a number from the first, and gets no 410 |
| Safety | Accept N while the device has had no event since its first recovery | Built in cff34d03, so that a restored history could be read with plain paging, and removed. It assumed that no sequence had been issued twice yet, which one cluster cannot know |
| Plain sequences | **Refuse every N above 0** | Kept |

The third rule was expected only to delay the 410 after those two restores. But the device's next event may never come, and until then the client keeps a lost event and misses the one with the same
sequence. `RestoredCursorTest` has the case.

A position in the stream of all events is refused only if it lies after the loss, since an earlier one provably skips nothing.

## Logs that may be the only copy

A damaged log that was at most 32 entries ahead of two current-looking peers was discarded, because that is how a stop of all nodes with
entries in flight looks. It is also how a lagging peer and a rolled-back peer look. The group now waits for an override. The cost is an
operator's action after two faults at once: a restart of the whole cell and a damaged file on its most advanced replica.

A second quarantine deleted the first, and a retired replica was deleted although a recovery had abandoned its log. Both are now kept.

## Drains

Each node keeps the control state that a recovery replaces, and commits its membership again if it is later than the survivor's. The first version kept it in
memory, and left the recovered cell alone unless a node had been removed. It is now a file, and the recovered cell follows it too. If every node that saw the
drain has lost its disk, nothing records it.

## Settlement of lost moves

Each shard settles the postings that it made, so that a sum over shards is exact whenever each is read. A recovery that loses a market's stay loses those postings.

| Option | Verdict |
|---|---|
| The destination keeps a receipt with the arriving ledger until the source's replicas have the departure | Built first. It lacked the ledger at the start of a stay that was lost whole, and a move inside the lost cell left no receipt. It needed a hash of ledger totals and its own discard protocol |
| The shard that closes a slot settles all of it | Open slots would need a consistent read across shards, and `fleet --partition` and the audit rely on each shard's postings |
| **The market carries its open ledger rows at each departure** | Kept. A stay's postings are the difference between two departures, on whichever shard the market now is |

The rows are kept for the ledger's retention. A limit of 16 departures left a gap after the 17th move, and guarded against little, since markets move only on an
operator's command and the rows count as the shard's memory.

The recovery's first entry holds at most 8 MiB of rows, and further stays became permanent gaps. Each lost stay now starts as a gap that remembers the shard's part of its
ledger. The first entry closes those that fit, and later entries the rest. The recovery also [fetches the lost events](bugs/bug-lost-departure-events.md). Where it cannot, `replay` takes them from the copies on the destination,
in a second pass, and the stream of all events refuses an earlier cursor.
