# The dashboard's cost, and where the demo's triggers live

## Problem

A view needs seven market lists a second: roots, two kinds of alert, congestion, the path, and children twice. `GET /v1/markets`
asked every shard for all its markets on each request, under the lock that also applies orders. With 9,312 markets on three
shards, one viewer with the cache costs the query threads 39 ms a second, nearly all of it one listing. A request that misses
the cache takes 25 to 31 ms.

## Options

| Option | Shard CPU a second, 1 viewer | 20 viewers |
|---|---|---|
| No cache (computed as 7 listings a viewer, not run) | about 270 ms | about 5,400 ms |
| One listing a second per node, shared by all requests (measured, three runs) | 39 ms | 59 to 68 ms |

The cache stays. What still grows with viewers on the shards is the selected market's detail, which is read fresh. A stream of
changes was not built: nearly every figure changes every second, and polling needs no state to resume.

The cache had a consequence that was not planned. The gateway used to leave authorization to the shards, so a cached answer would
have gone to any token. It now looks the token up in the node's own copy of the control state before it reads the cache.

A listing first held the lock for up to 13 ms at 3,104 markets a shard. It now releases the lock every 0.5 ms. Releasing it after
each market was rejected without a run: the lock is fair, so behind a backlog of 40 ms entries a listing would take two minutes.

Still open: on the serving node, each viewer costs 14 ms a second of filtering,
sorting and encoding; identical pages could be shared as well.

## A shard that is down

Waiting 3 s for it on every request would slow every panel. A shard that has failed once gets 100 ms while its retry continues in
the background. Leaving its markets out would also hide the way to healthy feeders under an unavailable substation, so the list
includes them from the routing table, without figures.

## The demo's triggers

The fleet and the node processes belong to the demo command. Routes on the nodes would put a way to kill processes into
production code, and the page would die with its node. The demo instead runs the same gateway and files on a port of its own.
Both objections disappear, and the Content-Security-Policy stays same-origin.

## What the screenshots showed

- Net sales were drawn like purchases, from base load downward. A substation at 151 kW looked like one at 197 kW. The tests
  passed. Relief now has its own series.
- Supply points were listed as g1, g10, g11, g12, g2. Ids now sort by their numbers.
- At a root the allowance equals the limit and was hidden under it. The dashed line is now drawn last.

## Demand turned away

"Queued" came from the summary for the parent, which is capped at the capacity, so a full slot showed 0 kW. An uncapped column
in the summary would send a message whenever a blocked queue changes, on the order path, whether or not anyone looks. Instead
the shards of the viewed subtree scan its queued orders on request, releasing their lock every 0.5 ms. Ties in "Most congested"
use each feeder's unfilled energy, which needs no schedules, summed up the tree by the gateway.
