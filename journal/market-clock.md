# Market clock

## Problem

Each leader stamps its entries with market time, and a stamp cannot be undone: one leader with a clock an hour ahead
would close two slots for good. Shards must also agree with each other, at up to thousands of times real speed.

## Options

Only the last three were built.

| Option | Verdict |
|---|---|
| The leader's wall clock | Follows every jump |
| The wall clock at start, then monotonic time | Follows a clock that is wrong at start, and drifts |
| Each leader continues from its shard's last stamp | Every election loses time, so shards drift apart |
| Simulated time from a wall-clock anchor in the configuration | Multiplies skew by the speed. A cluster stopped for 10 minutes at speed 600 resumes four days later |
| The median of five nodes' wall clocks | [Followed one wrong site](bugs/bug-site-clocks.md) |
| The median of a cell's wall clocks, with one vote for each site | Chosen for real time |
| The maximum of the peers' readings and the logs' stamps | Chosen for simulated time |

Simulated time has no outside truth, so it needs no wall clock. Every reading is a lower bound, so the maximum is safe
under any delay. Messages between shards carry their stamp too, so a grant is never stamped before the release behind it.

The median does not add half the round trip, as NTP does: an error then only delays the close of a slot.

## Corrected on review

A node first polled only four fixed peers. In a large cluster, a restarted node could win an election in its cell while
those four were unreachable, and then never stamp an entry. Until its clock is confirmed, it also polls its replicas'
peers.

## Limits

Quote age trusts the leader's monotonic clock. A suspended virtual machine may stop that clock. A suspension longer than
the election timeout ends the term and voids the quotes; a shorter one is noticed by a step of the wall clock
or of a peer's monotonic clock. See [bug 40](bugs/bug-40-suspended-leader.md).

Two wrong clocks in one cell move that cell's time. That was checked against the promises of 0.3.0, and breaks none: they say that one wrong clock does not advance market time, and assume
that at most one replica of a shard has a wrong clock. Five voters from several cells broke that promise, with one wrong clock in each of two cells and a third voter down. No rule has both properties:
a node that hears only its two peers must follow them if they agree, or its own wrong clock would stop the cell. Limits hold under any clock.
