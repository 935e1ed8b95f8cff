# Switching a feeder to another parent

## Problem

Operators back-feed a feeder from another substation, and return it. The only workaround was a fixed limit on the feeder and an equal margin on the new parent, and the flow stayed booked on the old one.

Between the request and the confirmation, the feeder may be connected to either parent. Both paths must therefore fit with it and without it, and an ancestor on both must count it once.

## Options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Curtail everything, move the empty feeder, and refill | Firm fills are lost although they fit |
| A second link to the new parent, whose floor it reserves as [after a recovery](rebuilding-allowances.md) | The common ancestor counts base load and flow twice, and curtails if it binds. If the old parent releases first, it can grant that headroom to a third child. The supply share, the transfers, the period accounts and the money totals also travel on the link, and each would need a two-phase handover across three shards |
| Reserve the flow in the new ancestors' capacity, and change the parent at the confirmation | No double count, but the new parent cannot curtail the feeder. 42 kW never fit a 10 kW substation, and bronze there would outlast gold elsewhere |
| Put the markets on one shard, change the parent at once in one input, and reserve the flow in the *old* ancestors' capacity | Chosen |

Moves already survive a leader change at every step, and a parent has no devices to pause. On one shard the transfer is atomic. The feeder's link is handed over whole, with its totals and versions, and each
link of both paths is shifted by the feeder's allowance, supply share and transfers, so the common ancestor's sums do not change. The new parent then has an ordinary child and an ordinary derating. The reservations
are static, so the markets may separate again between steps.

## What the reservations must cover

- **Old ancestors** subtract `max(0, base + flow)`. The feeder's capacity is capped at that flow, and its base load is fixed.
- **New ancestors** subtract `max(0, -base)`, because the feeder's generation may not be there yet.
- **Pledges.** Siblings may rely on the feeder's opposite flow. If it left with its pledge, the new parent could return it while the old parent's fills still relied on it. So a first phase reads the feeder's
  summary as gross, which makes the pledge unreserved flow, and the transfer waits until it is returned. Where only the common ancestor relied on it, that curtails more than the physics requires.
- **Netting inside the old parent.** If the feeder's import is offset by a sibling's pledge, the old parent holds less allowance than leaves. It then passes that pledge up, which needs the netting row of the market above.
  In a gross row the pledge would be returned at once, and the sibling could cancel while the common ancestor still relied on it. The market above [grants that allowance](bugs/bug-switch-waits-for-netting.md) instead.
- **Zero net flow is not no flow.** A capped feeder could still cross buys and sells below an old parent's outage. It therefore makes no fill at all, and an old ancestor is not drained while it reserves a fill.

The transfer is an operation that the shard's leader proposes, and not part of a tick, so that the history and the audit see where the rent accounts change.

## A reservation that blocks a curtailment

The old ancestors reserve the feeder's flow at the transfer. If that flow fits only beside a sibling's opposite fill, the sibling cannot be curtailed. In mixed seed 940,163 the new path waited for such a curtailment, through
netting at the common ancestor, and so the confirmation that would have ended the reservation never became possible. The feeder's own fill had long been curtailed. The retirement and the new substation in that seed played no part.

| Option | Verdict |
|---|---|
| Before the transfer, curtail the feeder until it relies on no sibling | It costs firm fills in every such switch, and a later derating of the old path that netting satisfies leads to the same state |
| Let the old path curtail the feeder for any excess | An outage that is planned for the old parent would take fills that are about to leave it |
| In rows where the reservation makes the capacity negative, let it follow the feeder's fills down, and lower the feeder's bound by what a curtailment below waits for | Chosen. It runs in a tick, since it changes no rent account. The second option has since [replaced it](bugs/bug-switch-suspends-rules.md) |

## Allowance that a new ancestor has no room for

The transfer shifts every link of the new path by the feeder's allowance, also below an ancestor that it does not fit. In a derating, the allowances fit the old limit, so any use of them is safe. These fit no limit. When the feeder
was curtailed, the market below could return a sibling's pledge with its allowance, and the flow *without* the feeder rose to 14.5 kW on 10 kW. New sales were safe, since the ancestor lowers its target in the same input.
One of 5,000 mixed seeds with network changes showed it, by 1 W. It needs two levels on the new path alone.

That market now passes its children's releases up at once, until it has repaid the ancestor's excess. Granting only what fits was rejected on paper: the rest would count as unreserved flow, which is curtailed before any lower level elsewhere.

## A switch that a recovery loses

A forced recovery can lose a transfer and keep a later move of one of its markets, so that both parents, or neither, have the feeder. The feeder's own record decides. The parent that it names adopts it:
a parent remembers the recovery epoch in which each child left, and a summary of a later epoch makes it adopt the child and recover. The other parent used to keep an unreachable child for good, and the tree's slots never became final.
The feeder now answers that parent's signal with a *rejection*, once its own parent has answered it, and the other parent drops the child and recovers. A rejection names the versions of both ends, so a delayed one cannot detach a feeder that has returned.
The control shard could have removed the child instead, but it learns each parent from the feeder anyway, and its view can be older than a switch.

## Not solved

- **Another supply point.** The fills were bought from the old supplier, on its curve. They would have to be sold back there and bought again, and somebody must bear the difference. The switch is refused.
- **Another depth.** The ledger has one rent account for each depth, and a signal names the binding market by depth. The switch is refused.
- **Netting at the common ancestor.** The switch returns the feeder's pledge, and so curtails fills that only the common ancestor nets against it. Keeping it needs a pledge on both paths that the common ancestor counts once.
  On paper, the new parent would also have to net in that direction, and to reserve the pledge like generation that has not arrived. It was not built, and `OpenSwitchTest` shows it.
  A second design, also on paper only, lets the pledge travel with the feeder. Each ancestor on one path reserves it, the parent reads the feeder's floor as at least that pledge instead of 0, and the reservation follows the floor up.
  The transfer shifts a negative allowance, and returns the pledge first in a row that a new ancestor does not net. A mistake there overloads a path, while this bug only curtails too much.

## Tests

The mixed simulation's feature `SWITCHES` begins, confirms and abandons switches under all its faults. Its ledger and the audit count the feeder on the old path until the confirmation and on the new path from then on,
and check both at that instant.

## What the simulation found

| Seed | Failure | Cause and fix |
|---|---|---|
| 1425 | The supplier got less than the cost | On paths of two levels, a parent divided its new share by the old weights, which moved share between shards and back. The weights now go up before the signals go down |
| 1498 | Rent on the wrong market | A relief round ran inside the transfer, before the history had the new path. It now waits for the next tick |
| 2393 | A recovery never ended | A delayed summary made the feeder a child of its recovering former parent again |
| 2910, 3900 | Never reserved | The feeder's fill relied on a sibling's, which relied on the feeder's base load. After the transfer neither could go. The old ancestors now stop relying on that base load in the first phase |
| 2832 | The feeder never returned | The return waited for a recovery, which waited for an excess that only the return could end |
| 10176, 12725, 16814, with switches in every seed | Fills in an outage | A returned feeder crossed orders on the other parent's terms, while a busy shard deferred its parent's rows. The transfer now stops its sales until its parent has cleared each row |
| 1,039,351 | Firm fills below an overloaded new ancestor | Their net flow was 0, and a busy parent deferred the report that its row was no longer drained. A transfer now makes those rows prompt |
| 7240 | Never transferred | A new, empty substation on an idle network had seen no supply round |

Three more seeds had been left undiagnosed. On 8600fdf6, 4764 passes. 2841 fails only the check of measurements, which ignored clock skew. In 4822 a limit order on a shard with a small share
[converges](supply-position.md#a-level-that-was-one-round-old) by 3% in a round, and outlasts the 300 s, long after the last switch has ended.

Later changes of the workload give these seeds other inputs. The wrong guess was that the old path needs nothing before the transfer, because it only loses load.
