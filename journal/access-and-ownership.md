# Access and ownership

## Problem

A market month run as an operator and an aggregator would found these gaps. Tokens never expired, whoever could set a limit could create
tokens, and any aggregator could order gold. Ownership was a prefix of the device id, so a change of aggregator needed a new id, and one 7 kW charger was then billed
28 kWh in two hours. A new rating needed a new id too, and only the operator could enrol.

## Tokens

The three roles stay, and a token gains optional restrictions. Each is absent by default, so a stored token keeps its rights and needs no migration.
An empty list therefore means "all", and HTTP refuses an explicit empty list, which a caller would read as "none".

- Expiry is checked where revocation already was: at each call, and at each message of a stream. It uses the node's wall clock, since a simulated market clock can run 2,400 times faster.
  Deleting expired tokens from the control state was rejected: a cell that is cut off would go on honouring them.
- `trading` is a fifth permission. With only the four that were asked for, a forecast uploader could still have ordered for every device.
- A service level is refused before the market sees the command, as a foreign device is. A market refusal would have needed the token in the engine, and would consume a sequence.

## Who checks the owner

A prefix needs no state, so gateways checked it and merged all their clients' commands under one token. An owner is state of the device's shard, and even a prefix token
now needs that state, because its device may have been transferred. Only the second option was built.

| Option | Result |
|---|---|
| Gateways cache owners | A transfer would have to reach every gateway before it is true. Rejected |
| A command carries the owner that its device must have | Chosen. The leader sets it from the batch's token, and a gateway from its caller. It only restricts, so it needs no trust. It adds 2 bytes to a prefix token's command between gateway and leader |
| Gateways stop merging the tokens that have an `aggregatorId` | It does not cover prefix tokens, and costs a batch for each token |

The owner is an index into a short list of the feeder, stored in the spare bits of the row's kind. The row stays at 64 bytes, and the check reads the cache line that the sequence check reads.

## Who sees an event

Streams are filtered off the shard's thread, from stored bytes, also after the feeder has moved to another shard. So an event of an owned device carries its owner, and the filter has no state.
Events of other devices are unchanged, byte for byte. The field comes last, because the history's columns keep unknown trailing fields but would store a reordered event uncompressed.
Finding it skips about 13 fields, which took 1.5 to 5 times as long as reading the device id in a loop on busy cores. The first version did that for each event of each prefix feed.
Now an entry is indexed by owner once, and not at all if none of its events has one.

Invoices and statements also cover compacted events, so the feeder keeps each device's transfers, with the old owner's last event sequence.

## A transfer

| Option | Result |
|---|---|
| Orders continue under the new owner | A fill would be split in time between two invoices, and a later refund would go to someone who had not paid |
| Cancel, and change the owner at once | A cancelled sale that others rely on is released later, so its buy-back would be on the new owner's invoice |
| Give each order an owner | Right, but it widens the order row, and both owners would see gaps in the device's sequence |
| Cancel as a removal does, and change the owner when no order is left | Chosen. It reuses the removal's curtailment, and each event has one owner. The new owner waits only if others rely on a fill |

## A lower rating

The order's terms are applied again, which releases as an amendment does. That leaves two cases: several orders that exceed the rating only together, and an excess that others rely on.
`RatingChanges` gives the first to the latest order. The second becomes a remainder of the `Curtailer`, priced as a release. Cancelling such an order would have been shorter, but would also
have cancelled an ordinary order whenever the change arrived while the quote was invalid.

Three later findings:

- **A known issue that was none.** The README said that a fill which offsets overloaded base load stays firm above a lowered rating, and delays a transfer. That came from an exemption in the mixed
  simulation's `RATING` and `REMOVAL` checks, and from no failure. A row without fills may unwind to 0 whatever its capacity, so the release completes. The exemption is gone, and `DeviceChangeTest` has the cases.
- **Wrong money.** While one release was blocked, every cut of that device was priced as a release. A battery whose export rating fell thus lost the refund of the purchase that relied on its sale.
  The test is now for each fill. `OrderChecker` found it in 5 of 200 seeds, once a change excused only the orders that it restricts.
- **A curtailment without a cause.** A lower export rating marked the whole device, and so forced the pending release of its amended buy (mixed seed 2,426,497). The mark is now for each side.

## Enrolment within a quota

The quota spans shards. The reservation that keeps an id from being enrolled on two shards now also reserves the aggregator, and each other shard answers with its count. Parallel requests of one
call would refuse each other, so a bulk enrolment visits the shards in turn. It first does so as a dry run, through the checks that the enrolment itself uses, so that a bad row changes nothing.

Removed devices count. Otherwise an aggregator could enrol and remove in a loop, and each row stays for ever. That bounds what aggregators can add, and not what operators can.

## Not done

- **Moving house under one id.** A device's sequences, its chain of events and its transfers belong to its feeder, and every client caches that a device's feeder never changes. A move would be a handoff of one device between shards.
- **Freeing a removed device's row.** Its statement, its owners and the sequences that stop a repeated command all need it.

## Results

Three nodes and the client shared three cores of a busy machine. The network was `evening-peak` at scale 0.05, with 450 feeders, started with one device. One run; an aggregator's token made the enrolments.

| Call | With 1,000 devices | With 200,000 devices |
|---|---|---|
| `device import` of all of them, with the JVM's start | 2.6 s | 12.2 s, and 6.1 s for `--dry-run` |
| `POST /v1/devices` with 1,000 more, three calls | 0.21 to 0.32 s | 0.18 to 0.21 s |
| `PATCH` of the rating of a device with an order, median and worst of 50 | 25 and 110 ms | 26 and 61 ms |
| `PATCH` of its owner | 25 and 64 ms | 23 and 47 ms |
| `POST /v1/tokens`, median and worst of 20 | 46 and 213 ms | 45 and 173 ms |
| `device change` | 1.6 s | 1.7 s |

A quarter of the mixed simulation's seeds change ratings, minimum powers and owners. Seeds 1 to 800 and 300,000 to 305,999 had no violation.
`fault-check --seed 11 --rate 300 --moves --faults 8 --extra-workloads transfers,sells` passed, with 32 transfers and 27 moves.
