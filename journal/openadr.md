# OpenADR without state

## Problem

OpenADR describes stored objects with ids, listed by `skip` and `limit`. Storing an event for each of 4 million devices would put a
second write behind every fill, and the server has no memory budget for a map of devices. Every object is therefore derived on
request, which leaves two questions. The rejected options below were reasoned about, not built.

## Ids

An object id has at most 128 URL-safe characters; a device id is any 128 bytes. Base64 is reversible but fits only 96 bytes. A
hash of the device id fits but cannot be resolved without a map. The id is therefore the feeder's hash followed by the device's:
the routing table resolves the first, and one feeder's device list the second. Targets use the same ids, because a feeder and a
device may share a name, and a limit must never match a whole feeder.

## Paging

Letting each shard skip through its devices makes a full listing quadratic. Asking each feeder for its devices costs 9,000 calls.
Instead each shard counts the caller's devices by feeder, releasing its lock between feeders, and the node keeps the counts for
30 s. A page then reads only its own feeders.

With 9,000 feeders of one device each, which is the worst case for calls per page, single requests for 50 objects took: resources
144 ms with the count and 24 ms after it; limit events 53 to 81 ms; price events 139 ms. The count was not measured with
millions of devices.

## The schema contradicts itself

`ven` is `allOf` two schemas whose `objectType` enumerations are disjoint, and so is `resource`, so no response can validate. The
test asserts that they are disjoint before it corrects them, so it fails once the published file is fixed.

## Overlapping events

A resource has a price event and a limit event in one program, over the same hours. `Timeline::from_events` of openleadr-rs
(3713d36) keeps one event for each instant, and with equal priorities which one is unspecified.

| Option | Result, by that source |
|---|---|
| Priorities alone | The limit event covers the horizon, so the timeline loses every price |
| A program for each kind | Both survive, but a client that filters by `programID=gridmarket` silently loses one kind |
| The limit event has priority 0 and repeats the prices: chosen | Both survive. Ids, filters and the price event are unchanged |

The limit event grows from a few intervals to one for each open slot, 72 at most by default.

ElaadNL's `openadr3-client` (334619c) authenticated against a running cluster and parsed its program, VEN, resources and both
events, with priorities 1 and 0 and all four payloads in the limit event. openleadr-rs itself was read, not run.

## A schedule is a setpoint

The first version sent a device's firm power as `IMPORT_CAPACITY_LIMIT` and `EXPORT_CAPACITY_LIMIT`, and asked in prose that clients
follow them. The payload schema defines both as a maximum "for the site". A conforming client could therefore export nothing although a
neighbour's import relied on it, and could apply one device's 0 kW to the whole home. The schema validation could not see this.

| Option | Verdict |
|---|---|
| `DISPATCH_SETPOINT` for import, and the export limit for export | Export stays optional |
| `CONTROL_SETPOINT`, which may be negative | Its meaning is private to each program, so a general client ignores it |
| A signed `DISPATCH_SETPOINT`, beside the limits | The limits still bind the whole site |
| A signed `DISPATCH_SETPOINT` alone: chosen | `openadr3.yaml` accepts it. The separate payload schema has `minimum: 0`, as it has for the relative setpoint. A client that enforces that rejects an export visibly |

No third-party client was run against the new payload.
