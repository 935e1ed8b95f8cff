# The external archive, and a full disk

## Problem

A cell's three disks fill at the same moment. Its replicas then restarted in a loop, and no status or metric named the disk.

## Refusing orders

| Option | Verdict |
|---|---|
| Refuse batches for overload, before the log | It costs no disk, but the client retries, and the device's next cancel waits behind that sequence |
| Decide each new order as refused | Cancels go on and the client learns why, but a refusal takes nearly the disk of an acceptance |
| The second below 2 GiB, and the first below 1 GiB for all but batches of cancels | Chosen |

The leader puts the state into the log entry, so replay agrees. It uses the fullest disk that a commit needs. Its own disk alone
would let one node stop a third of a cell's orders, and would miss two full followers.

## The archive

| Option | Verdict |
|---|---|
| A catalogue of archived files, which every reader consults | Not built. Statements, moves, replay, audit, backup and snapshot transfer would each need a second path |
| Replace an archived file by a symbolic link | Chosen. No reader changes. Files were already immutable and named by their content |
| An S3 client | Not built. A link needs a file system |

The danger was in the repairs. A missing or damaged file makes a replica discard its data and copy a peer's. With a shared archive,
one lost mount would have made all three do that. Loading, scrubbing, serving a snapshot and reading the history therefore all
treat a linked file as no evidence about the replica. With the archive renamed, a four-node cluster restarted healthy, answered
statements with 503, and gave the right ones when it was back.

A budget of local bytes decides what leaves the disk, not an age: it needs no clock, and bounds the thing that matters.

A new replica links only to files that it can see in its own archive, and otherwise copies them. Trusting a peer's word would work
during an outage, but would lose data silently if the nodes' directories were not in fact shared.

## Auditing while trading

A backup's shards end at different moments, so its audit reported messages without a sender. Every prefix of the causal order is a
state that the cluster could have had, so the check of limits now ends at the first entry that needs a later one. Only a backup
gets this; in a cluster's own directories, such an entry is still a violation.
