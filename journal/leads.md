# Leads from earlier tests

Independent tests of the clients and the operator's tools tried these on development builds of 0.2.0, mostly once each.

| Result | Leads |
|---|---|
| A bug, now fixed | [An archive that times out](bugs/bug-archive-timeout.md), [a missing history file](bugs/bug-missing-history-file.md), [a large settlement](bugs/bug-fleet-settlement-limit.md), [streams at a failover](bugs/bug-streams-close-at-failover.md), [a cursor past the end](bugs/bug-cursor-past-end.md), [change records in moves](bugs/bug-08-rerun-overrides-change.md), [the scenario's hash](bugs/bug-ignored-minimum-power.md), [a removed node's readiness](bugs/bug-removed-node-ready.md), [a stalled backup](bugs/bug-external-archive-stalls-backup.md), [headroom unsold until the gate](bugs/bug-minimum-power-in-unranked-slots.md) |
| Held | A really full disk; faults during backups, moves, `rebalance` and replacement; two-cell upgrades from both releases, also during a move; certificate renewal; statements over 85 days; settlement beyond 35 days; a damaged archive file; changes after a forced recovery; `resume` with a frozen node; clients over TLS through partitions; quote streams; rounding; the demo's buttons; a node that fails during `override-gate`; settlement on a node that lacks a new cell |
| Confirmed, and now fixed | [The reads of two roles](bugs/bug-role-reads.md), [a half hour that is listed twice](bugs/bug-start-listed-twice.md), [a denied command that ended a subscription](bugs/bug-refused-cursor-fails-commands.md), [a removal that a recovery lost in its own cell](recovery-epoch.md), [OpenADR limits after a trade](bugs/bug-openadr-gap-in-running-fill.md), [energy beyond a new limit price](bugs/bug-32-amended-limit-price.md), [a named quote's dear tranche](bugs/bug-named-quote-dear-tranche.md) |
| Confirmed, and unchanged | `submitNext` and quote subscriptions wait out a client's partition from a leader: like queries, they are direct calls, and no promise routes those through other nodes |
| Seen, and not traced | A cluster was unhealthy 60 s after a full restart, with 13 nodes on four cores and with nine on three. Headroom stayed idle beside a queue in 10 random states, most with a part-slot order |
| Read first, then reproduced and fixed | [A subscription's wait at a move between two forced recoveries, and its expiry at an unrelated move](bugs/bug-now-cursor-across-move.md) |
| Read first, then reproduced and open | [A partition that ends first omits a moved feeder's fills](bugs/bug-fleet-partition-after-move.md) |
| Read first, then reproduced and intended | `fleet` exits with 1 once events have expired. Without them it could send a decided row again |
| From reading only | The bound on tranches uses only the heap of the root's leader |
| Seen once, and not traced | This release's `cluster backup` printed nothing for 330 s against the first release, whose own command an upgrade uses. The supplier got 0.1p above the merit-order cost in one slot. Gold orders eight hours ahead queued beside free allowance after four recoveries, which holdback may explain. A limit that ends inside a slot returns its capacity only at the next review |
| Not tried | `bench` seed 7312 at full size |

An independent check of clients' records failed six times on commit `2570d65b`. Two cancelled fills were the [case](bugs/bug-releases-between-feeders.md)
between shards. Four refunds followed the rule that a release counts each Wh at its own price, which that checker lacked. A second reader found its
corrected bound justified, but wider than the rule needs.
