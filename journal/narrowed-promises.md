# Where the documents narrow the brief

An independent reading of the manual at 55f484b listed 26 places, N1 to N26, in which it promises less than the brief or contradicts itself.

| Entries | Subject | Result |
|---|---|---|
| N1, N2 | A restore or forced recovery loses data, and headroom is sold again | Stays. No copy of the lost entries exists. Cursors of another history are refused, except a plain `after=N` ([bug 15](bugs/bug-15-forced-recovery.md)) |
| N3 | Only effective limits hold | `audit` checks margins, and [stalled deratings](bugs/bug-derating-stays-pending.md) end. A cut-off child cannot learn of a derating |
| N4 | Base load may overload | No fill is firm in an overloaded direction ([bug 4](bugs/bug-04-derating-below-base-load.md)). The brief asks for the linear model |
| N5 | A node without any forecast has zero load | Stays: both releases accept a scenario without base load |
| N6 | Rent pays for withdrawn relief | [Fixed](bugs/bug-23-withdrawn-bid.md), except across a long partition |
| N7 | The order of changes needs a ticket | Stalls are [fixed](bugs/bug-14-call-without-ticket.md). A repeat without a ticket cannot be told from a new call |
| N8 | Local trading can stop | Stays. Each stop protects acknowledged data or a limit. A full disk passes cancels, and an archive outage no longer stalls a move |
| N9, N10 | Order is per device, and replay covers the retention | Stay. Shards share no order, and disks are finite. Incomplete data is [refused](bugs/bug-11-missing-cell.md) |
| N11 | Congestion rent has three parts | Stays. Settlement itemizes them, and their sum balances the books |
| N12 | The supplier keeps a spread | [Fixed](bugs/bug-34-supplier-payment.md). `MoneyPropertiesTest` checks the amount up to rounding. `audit` still tolerates 1%, and no tighter bound has been tried |
| N13, N15 | Old quotes and herds | [Mass events](bugs/bug-60-mass-events.md) run in steps. Herds beyond capacity are open |
| N14 | Quotes carry no congestion price by default | Stays. The curve is a parameter, and [no longer pays](bugs/bug-26-curve-rent.md) for round trips |
| N16, N17 | Inflated orders and fairness targets | Splitting is [neutral](bugs/bug-39-split-orders.md). Inflation and late cancels are open |
| N18 | The three scenarios ran only on 0.1.0 | [Repeated](former-figures.md#three-failure-scenarios). No run has 1,000 machines |
| N19 | Failover has no bound for a frozen leader | [Fixed](bugs/bug-56-gateway-failover.md) for gateways. Slow writes are open |
| N20, N22 | Pages disagree on failing disks, restarts and cached lists | The pages now agree. Revoked tokens are [partly fixed](bugs/bug-49-token-reach.md) |
| N21, N23 | A diverged leader, and a backup during an addition | Fixed: bugs [12](bugs/bug-12-diverged-leader.md) and [55](bugs/bug-55-backup-during-add-feeder.md) |
| N24 to N26 | Pages disagree on retention, fair queues and timeouts | The pages now agree |

## Promises that are weaker than at 55f484b

Each old wording conflicts with a promise about money or acknowledged data, which comes first.

| Old promise | Restored | What stays, and why |
|---|---|---|
| L4: a cut-off feeder keeps trading inside its allowance | A relief lock holds only its own energy and slot. All else fills, and nothing waits for a round | A change of a locked order waits, and so do its device's later commands, which must stay in order. The feeder receives the same messages whether the other side has filled or not. Accepting a cancel would let two homes [gain the premium](bugs/bug-23-withdrawn-bid.md) |
| M10: a fill waits at most 3 s | The [3 s](bugs/bug-slow-depth-rounds.md) for depth | A new curve adds two rounds. Until they have measured the load, feeders would [sell a used-up tranche](bugs/bug-17-republished-tranche.md) |
| M10: no wait in the running slot or at a command | No wait for a spread up to 25p. In the running slot, a fill waits only if more power can make up for it, and [keeps that headroom](bugs/bug-wait-loses-headroom.md) unless a curtailment needs it. It can lose the seconds of the wait | A larger spread waits. A feeder can safely sell only its slice at once, so without a wait the home [pays a tranche](bugs/bug-34-supplier-payment.md) that the supply point has not reached |
| O9: the survivor of a forced recovery trades alone | It does, and a lost move is now repaired instead of only named | A survivor that restarts while it is alone waits for the command again. Its disk equals an old copy from before its peers rejoined, on which an [acknowledged order was lost](bugs/bug-survivor-old-disk.md) |
| O11: a recovered market queues orders while it reconciles | It does if the control shard is intact and knows no later move | Otherwise it first needs every shard's leader. Its log is the same whether a market has left in the lost entries or not, and an order [acknowledged on an outdated copy](bugs/bug-15-forced-recovery.md) would be lost. Sales needed every cell before, too |

## Prices that no feeder can know

Three expected failures remain in `SliceValueTest`. In each, two runs give the feeder the same messages and need different prices. A fix would have to
wait, or to change an event's amount later, and those amounts are final.

| Case | The two runs | A wait would |
|---|---|---|
| [A republished tranche that a cut-off feeder has used](bugs/bug-17-republished-tranche.md) | That feeder has bought all of it since its last report, or nothing | Stop its siblings' local trades during a partition |
| [A release on a cut-off feeder](bugs/bug-19-release-value.md) | Its siblings have released their part of the dear tranche, or not | Keep and bill a cancelled fill during a partition |
| [A fill at full power in the running slot](bugs/bug-34-supplier-payment.md) | A sibling sells the cheap tranche at that moment, or not | Lose the energy of those seconds |
