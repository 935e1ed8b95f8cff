# Where the documents narrow the brief

An independent reading of the manual at 55f484b listed 26 places, N1 to N26, in which it promises less than the brief or contradicts itself.

| Entries | Subject | Result |
|---|---|---|
| N1, N2 | A restore or forced recovery loses data, and headroom is sold again | Stays. No copy of the lost entries exists. Cursors of another history are refused, except a plain `after=N` ([bug 15](bug-15-forced-recovery.md)) |
| N3 | Only effective limits hold | `audit` checks margins, and [stalled deratings](bug-derating-stays-pending.md) end. A cut-off child cannot learn of a derating |
| N4 | Base load may overload | No fill is firm in an overloaded direction ([bug 4](bug-04-derating-below-base-load.md)). The brief asks for the linear model |
| N5 | A node without any forecast has zero load | Stays: both releases accept a scenario without base load |
| N6 | Rent pays for withdrawn relief | [Fixed](bug-23-withdrawn-bid.md), except across a long partition |
| N7 | The order of changes needs a ticket | Stalls are [fixed](bug-14-call-without-ticket.md). A repeat without a ticket cannot be told from a new call |
| N8 | Local trading can stop | Stays. Each stop protects acknowledged data or a limit. A full disk passes cancels, and an archive outage no longer stalls a move |
| N9, N10 | Order is per device, and replay covers the retention | Stay. Shards share no order, and disks are finite. Incomplete data is [refused](bug-11-missing-cell.md) |
| N11 | Congestion rent has three parts | Stays. Settlement itemizes them, and their sum balances the books |
| N12 | The supplier keeps a spread | [Fixed](bug-34-supplier-payment.md). `audit` still tolerates 1% |
| N13, N15 | Old quotes and herds | [Mass events](bug-60-mass-events.md) run in steps. Herds beyond capacity are open |
| N14 | Quotes carry no congestion price by default | Stays. The curve is a parameter, and [no longer pays](bug-26-curve-rent.md) for round trips |
| N16, N17 | Inflated orders and fairness targets | Splitting is [neutral](bug-39-split-orders.md). Inflation and late cancels are open |
| N18 | The three scenarios ran only on 0.1.0 | [Repeated](../docs/failure-scenarios.md). No run has 1,000 machines |
| N19 | Failover has no bound for a frozen leader | [Fixed](bug-56-gateway-failover.md) for gateways. Slow writes are open |
| N20, N22 | Pages disagree on failing disks, restarts and cached lists | The pages now agree. Revoked tokens are [partly fixed](bug-49-token-reach.md) |
| N21, N23 | A diverged leader, and a backup during an addition | Fixed: bugs [12](bug-12-diverged-leader.md) and [55](bug-55-backup-during-add-feeder.md) |
| N24 to N26 | Pages disagree on retention, fair queues and timeouts | The pages now agree |
