# Journal

Each file has one design decision: the problem, the options with their numbers, and what failed. Its figures are those of its time;
the [manual](../README.md#documentation) describes the present product. [bugs/](bugs/) has the causes of fixed bugs, and
[studies/](studies/) the models and prototypes that preceded the decisions.

## Allowances and limits

| File | Question | Choice | Stands? |
|---|---|---|---|
| [allowance-protocol](allowance-protocol.md) | How do a parent and a child share headroom? | Allowances in a mirrored table; each message has every unacknowledged row | Yes |
| [one-sided-netting](one-sided-netting.md) | How can netted flows always unwind? | A parent nets in one direction of a slot at a time | Yes |
| [grants-by-claims](grants-by-claims.md) | How does a grant respect levels and minimum powers? | A claim for each level, beside the requests | Yes |
| [bookable-demand](bookable-demand.md) | Why did orders wait beside headroom? | Demand that can trade now precedes demoted demand | Yes |
| [minimum-power](minimum-power.md) | What happens to a remainder below the minimum power? | It runs at the minimum, for a shorter time | Yes |
| [limit-schedule](limit-schedule.md) | Which of two overlapping limits applies? | The lowest. Each limit has an id | Yes; ids replaced superseding by period |
| [limits-inside-a-slot](limits-inside-a-slot.md) | Does a limit cover whole slots? | By instant at a feeder, and by slot above it | Yes |
| [unknown-values](unknown-values.md) | What does a missing forecast, summary or measurement permit? | No fill and no offset, and it stops no curtailment | Yes |
| [curtailment-order](curtailment-order.md) | How does a feeder keep the order of levels while it waits for headroom? | It waits for a grant or a denial, not for a timeout | Yes |
| [wait-reasons](wait-reasons.md) | Why did an order wait? | The matcher records the reason | Yes |
| [missing-forecasts](missing-forecasts.md) | What does a gap in the forecasts assume? | The extremes of the last seven days. A new feeder waits for a forecast | Yes |
| [measured-flow](measured-flow.md) | How does a meter reading reduce capacity? | The last reduction, clamped to the range that the reading allows | Yes |
| [removal-cancels-orders](removal-cancels-orders.md) | What happens to a removed device's fills? | Dependent fills are curtailed, and its own are released as by a cancel | Yes |

## Prices and money

| File | Question | Choice | Stands? |
|---|---|---|---|
| [supply-position](supply-position.md) | How do feeders share one supply curve? | One position for each shard, with rounds between shards | Yes |
| [supply-rebates](supply-rebates.md) | How does a lone trade get one price on several shards? | A rebate after the next round, and a request for depth | Yes |
| [supply-depth](supply-depth.md) | The same | A slice of each tranche for each feeder | No: see supply-position |
| [congestion-rent](congestion-rent.md) | What does rent pay for? | Relief, paired with queued orders at the ask | Yes; relief-without-locks settles withdrawn bids |
| [relief-without-locks](relief-without-locks.md) | What if an order changes during a relief round? | It is decided at once, and pays for relief that nobody buys | Yes |
| [price-round](price-round.md) | How does a new supply curve reach all feeders cheaply? | One immutable array for each tree, passed by reference | Yes, but commands now read the shard's position |
| [money-range](money-range.md) | What if an account exceeds 64 bits? | Count the wraps | Yes |
| [statements](statements.md) | How do statements outlive the events? | An expired segment keeps its schedule changes, by feeder | Yes |
| [invoices](invoices.md) | Where are invoice lines computed? | In the command, from stateless pages of the history | Yes |

## Allocation policy

| File | Question | Choice | Stands? |
|---|---|---|---|
| [allocation-rule](allocation-rule.md) | How are firm fills fair to later orders? | A ranked queue, holdback, a shadow price and an advance share | Yes |
| [twelve-rules](twelve-rules.md) | Which rules gain on independent scenarios? | Twelve stay, and the others are deleted | Yes |
| [worst-homes](worst-homes.md) | How do the worst 1% of homes get their share? | Amplify bronze's rank, lower the expected pace, widen the demand cap | Partly: a silver weight replaced the amplification |
| [deep-shortage](deep-shortage.md) | What is fair at a 50% shortage? | A silver weight of 2, a shadow price that follows contention, and exempt cancels | Partly: twelve-rules deleted the exemptions, the steps and the minimum share of bronze |
| [export-allocation](export-allocation.md) | Why did sells miss the optimum? | Two rules for the last slot of an order | No: twelve-rules deleted both |
| [supply-cost](supply-cost.md) | Why did buys cost more than the optimum? | A surcharge on distant slots, for comparison only | No: twelve-rules deleted it |
| [holdback-and-minimum-power](holdback-and-minimum-power.md) | Should an order book a dear slot while a cheap one is held back? | It waits, and a fill leaves room for a minimum power | Yes |
| [demand-cap](demand-cap.md) | What bounds an inflated order? | A cap from the neighbours' demand | Yes |
| [withdrawn-demand](withdrawn-demand.md) | What stops ordering more and then withdrawing it? | A penalty on unearned energy, beyond a leaky bucket | Yes |
| [shortfall-causes](shortfall-causes.md) | How does a home learn why it was short? | Events name a cause, and the gateway sums them | Yes |

## Cost of the engine

| File | Question | Choice | Stands? |
|---|---|---|---|
| [command-cost](command-cost.md) | What bounds a command? | Memory latency, so flat tables and prefetching in groups | Yes |
| [queue-scans](queue-scans.md) | What bounds the scans of long queues? | Priorities and a work budget, spread between ticks | Yes; the budget replaced the throttle |
| [tick-cost](tick-cost.md) | How do ticks get cheaper? | Work follows change, and a shard under load defers routine work | Yes |
| [work-budgets](work-budgets.md) | What bounds the work of one entry? | Budgets that a late tick does not enlarge | Yes |
| [peak-throughput](peak-throughput.md) | What keeps a core from 30,000 commands/s? | A fixed 62% of it, and copies of snapshots | Yes |
| [parent-clearing](parent-clearing.md) | How does a parent avoid reading every child? | Incremental sums, and drifted rows in turns | Yes |
| [wide-parents](wide-parents.md) | What of 9,000 children, or five-minute slots? | Clearing in batches, longer heartbeats, packed rows | Yes |

## Replication and storage

| File | Question | Choice | Stands? |
|---|---|---|---|
| [raft-library](raft-library.md) | Which Raft? | SOFAJRaft, unforked, with this project's transport, log and timers | Yes |
| [safe-rejoin](safe-rejoin.md) | How does an old or empty disk rejoin? | Every start probes the peers before it votes | Yes |
| [replication-cost](replication-cost.md) | Are thread hand-offs the fixed cost? | They are not. Only a merged request for deferred entries was kept | Yes |
| [standby-replica](standby-replica.md) | Must three replicas execute? | The third executes only on spare CPU | Yes; backlogs replaced its rules for lagging followers |
| [stored-results](stored-results.md) | Should followers store the leader's results? | Followers keep executing: storing was built, and missed 100 ms | Yes |
| [backlogs](backlogs.md) | How far may a leader be ahead? | 1 s of CPU time, with one apply loop that Raft never waits for | Yes |
| [background-work](background-work.md) | Why did a busy cell stall? | Followers fell behind snapshots and copies, and then halved their leader's CPU | Yes |
| [catching-up](catching-up.md) | How does a restarted replica catch up? | It copies a fresh snapshot from the other follower | Yes; backlogs extended it to running followers |
| [failure-detection](failure-detection.md) | When does a follower suspect its leader? | On silence, a closed connection or starvation. Both must agree | Yes |
| [failover-time](failover-time.md) | Why did failovers take over 2 s? | Hold requests to silent peers, and prefer the complete replica | Yes |
| [split-votes](split-votes.md) | How do two followers avoid splitting a vote? | Granting a pre-vote withdraws the replica's own requests | Yes |
| [slow-leader](slow-leader.md) | When does a slow leader step aside? | When a follower is faster on the same entries | No: see leader-changes |
| [leader-changes](leader-changes.md) | The same | For a slow disk, a lack of CPU or a lag, and then it stays away | Yes |
| [thread-priorities](thread-priorities.md) | Which thread yields to which? | One priority for all entries, and none that starves | Yes |
| [failures-at-the-peak](failures-at-the-peak.md) | Why did a fault at the peak delay commands for seconds? | Clients keep their relay, a node hands over before it exits, and a start compiles first | Yes |
| [market-clock](market-clock.md) | Whose clock opens a slot? | The median of five nodes' wall clocks | Yes |
| [engine-failures](engine-failures.md) | What if an input makes the engine throw? | Record it, and rebuild the state without it | Yes |
| [event-history](event-history.md) | Where are events kept? | In append-only segments, chained by device | Yes |
| [history-compression](history-compression.md) | How small can the history be? | Columns, then Zstandard, in blocks of 128 KiB | Yes |
| [external-archive](external-archive.md) | What if the disk fills? | Archived files become symbolic links, and a full disk refuses orders | Yes |
| [rules-version](rules-version.md) | How does a log survive new rules? | Pause, and snapshot every replica at one index | Yes |

## Recovery

| File | Question | Choice | Stands? |
|---|---|---|---|
| [recovery-hold](recovery-hold.md) | What is withheld until a recovery is confirmed? | Every fill below a recovered market, and the headroom of what it may have lost | Yes |
| [restore](restore.md) | How do markets trade again after lost entries? | Exchange totals, fit the allowances, and resume from the root down | Partly: the two files below extend it |
| [rebuilding-allowances](rebuilding-allowances.md) | What does a recovered parent reserve? | Each child's committed flow | Yes |
| [recovery-epoch](recovery-epoch.md) | Who orders two recoveries? | A counter in the cluster's directory. An operator confirms before trading resumes | Yes |

## Cluster and nodes

| File | Question | Choice | Stands? |
|---|---|---|---|
| [control-shard](control-shard.md) | How do nodes learn placement and tokens? | A cache that follows a control shard by long polls | Yes; the polls now form a tree |
| [market-handoff](market-handoff.md) | Who drives a move? | The source's leader, fenced by an id from the control shard | Yes |
| [load-balancing](load-balancing.md) | How is load planned on unequal machines? | From CPU time, against the median machine | Yes |
| [node-replacement](node-replacement.md) | Who detects a dead node? | A shard's leader, from its Raft heartbeats | Yes |
| [sites](sites.md) | Which hosts form a cell? | One from each of the three largest remaining sites | Yes |
| [node-process](node-process.md) | Who creates a replica, and which collector runs? | Creation formats replicas offline. The serial collector | Yes |
| [node-memory](node-memory.md) | What holds memory outside the markets? | Mostly the collector's filler. The heap starts at 2 GiB | Partly: it now starts at 2,600 MiB |
| [heap-growth](heap-growth.md) | What grows over 14 market days of churn and faults? | The tables are flat. Caches, and the records of removed devices, grow | Yes |
| [node-start](node-start.md) | Can a start be faster? | Little: no class archive, and the heap is still touched | Yes |

## Clients and the order path

| File | Question | Choice | Stands? |
|---|---|---|---|
| [wire-format](wire-format.md) | How are commands and events encoded? | Standard protobuf, with batches passed on as bytes | Yes |
| [batching-and-admission](batching-and-admission.md) | When does a leader propose, and for whom? | Entries sized by apply time, and a fair queue for each token | Partly: rounds replaced the interval by rate |
| [order-path](order-path.md) | What does a command cost outside the markets? | Fewer entries and packets, and followers that apply in bursts | Partly: rounds and backlogs replaced its intervals and priorities |
| [packet-cost](packet-cost.md) | How long is a round where packets are expensive? | 40 ms for the whole cell, for as long as short rounds would fill a core | Yes |
| [fixed-cost](fixed-cost.md) | Why is a node half busy without commands? | Packets without news, which now wait | Yes |
| [gateways](gateways.md) | How do many clients share batches? | A gateway on every node, and common rounds | Partly: the Java client now uses relays |
| [cell-relay](cell-relay.md) | How do a node's streams stay bounded? | One stream for each cell, which any of its nodes relays | Yes |
| [round-stages](round-stages.md) | When does a round start? | When its requests have arrived, in place of fixed margins | Yes |
| [token-limits](token-limits.md) | How can no client starve another? | A pool for each role, which evicts from its largest owner | Yes |
| [access-and-ownership](access-and-ownership.md) | Who checks a device's owner? | The market, from the owner that the command carries | Yes |
| [order-snapshot](order-snapshot.md) | How are live orders read at an exact cursor? | Repeated passes over what has changed | Yes |
| [http-gateway](http-gateway.md) | How does HTTP reach the shards? | Through the Java client, with streams that pull | Yes |
| [http-server](http-server.md) | Which HTTP library? | Jetty, on BoringSSL | Yes |
| [openadr](openadr.md) | How does OpenADR work without state? | Objects are derived on request. A schedule is a signed setpoint | Yes |

## The operator

| File | Question | Choice | Stands? |
|---|---|---|---|
| [key-retention](key-retention.md) | How long is a repeat recognized? | For 24 hours, with a budget for each aggregator | Yes |
| [change-order](change-order.md) | How is a late change kept from reversing a newer one? | Ids for limits, issue times for publications, versions for the rest | Yes; they replaced tickets |
| [network-changes](network-changes.md) | What do a lower rating and a retirement do? | Limits fall to the rating. A retired market stays a child, with no capacity | Yes |
| [feeder-switch](feeder-switch.md) | How does a feeder change its parent? | In one input on one shard, with its flow reserved on the old path | Yes |
| [alerts](alerts.md) | Which metrics support alerts? | Counts for each shard, and series only for supply points | Yes |
| [dashboard](dashboard.md) | What may viewers cost the shards? | One cached listing a second on each node | Yes |
| [operator-paths](operator-paths.md) | Which operator commands grow too fast? | The settlement export, which now has an index | Yes |

## Scenarios and simulation

| File | Question | Choice | Stands? |
|---|---|---|---|
| [network-reduction](network-reduction.md) | Which branches of a model become markets? | Weaker lines, and those that an opposite flow can overload | Yes |
| [price-periods](price-periods.md) | How long is a price file's period? | The greatest common divisor of its steps | Yes |
| [scenario-calibration](scenario-calibration.md) | How does a scenario get its shortage? | Limits are derived from the generated orders | Yes |
| [csv-throughput](csv-throughput.md) | How are full-scale files read and written? | Parallel conversion, and an external merge sort | Yes |
| [virtual-time](virtual-time.md) | How does a simulation run fast? | Market time runs faster than monotonic time | Yes |
| [fleet](fleet.md) | How does a fleet resume and get exact results? | From the history, cut at each shard's position | Yes |
| [reinforcement-ranking](reinforcement-ranking.md) | Which asset should be reinforced first? | The one with the most unserved energy at its limit | Yes |

## Testing

| File | Question | Choice | Stands? |
|---|---|---|---|
| [deterministic-simulation](deterministic-simulation.md) | How is the engine checked from outside? | Seeded faults, exhaustive exploration and planted faults | Yes |
| [mixed-simulation](mixed-simulation.md) | How are features checked together? | Against a ledger of the inputs and events | Yes |
| [fault-checks](fault-checks.md) | How are real processes checked? | The clients' history is judged online, with faults from a preloaded library | Yes |
| [operator-fault-checks](operator-fault-checks.md) | How are an operator's changes judged? | Each setting is a register with random values | Yes |
| [audit-order](audit-order.md) | How does the audit order several shards? | It merges them causally, by each message's source entry | Yes |
| [failure-scenarios](failure-scenarios.md) | How are the three failure scenarios measured? | Around `bench`, `fleet` and `audit`, with a herd sized from the capacity | Yes |
| [benchmark-method](benchmark-method.md) | How is load measured? | Open-loop arrivals, timed from when each was due | Yes |
| [many-clients](many-clients.md) | What is a benchmark's client? | A whole Java client with its own token and connections | Yes |
| [short-manual](short-manual.md) | Where do details go that the manual omits? | To `--help`, the API schemas, and this file | Yes |
| [test-time](test-time.md) | How does the suite fit two cores? | Only the C1 compiler, and the serial collector | Yes |

## The code

| File | Question | Choice | Stands? |
|---|---|---|---|
| [code-structure](code-structure.md) | What does the client depend on, and where do earlier formats, checkers and tests live? | An API module; a `migration` package, with guards for added fields; four limit checkers; tests in their modules | Yes |

## Measurements and reviews

These record no decision of their own.

| File | Subject |
|---|---|
| [where-time-goes](where-time-goes.md) | The use of each node's time at full size |
| [real-machines](real-machines.md) | The baseline, the roofline and runs on separate machines |
| [data-plane-study](data-plane-study.md) | Why the number of clients decides the capacity |
| [cost-per-node](cost-per-node.md) | What grows on one node with the cluster |
| [operation-times](operation-times.md) | The times of operator calls and tools |
| [one-client-figures](one-client-figures.md) | Former figures, with one client for each shard |
| [former-figures](former-figures.md) | Fuller tables and earlier runs that the manual no longer has |
| [cost-of-0.2.0](cost-of-0.2.0.md), [cost-of-0.3.0](cost-of-0.3.0.md), [cost-of-0.4.0](cost-of-0.4.0.md) | Each release beside its predecessor |
| [stall-comparison](stall-comparison.md) | Two builds on a saturated machine |
| [allocation-comparison](allocation-comparison.md) | The policy beside first come, a lottery and fixed allowances |
| [narrowed-promises](narrowed-promises.md) | Where the manual promised less than the requirements |
| [leads](leads.md), [independent-tests-of-0.3.0](independent-tests-of-0.3.0.md), [independent-tests-of-0.4.0](independent-tests-of-0.4.0.md) | What independent tests tried and found |
| [review-of-changed-checks](review-of-changed-checks.md), [review-of-checks-changed-in-0.4.0](review-of-checks-changed-in-0.4.0.md), [review-of-later-checks](review-of-later-checks.md), [review-of-operator-checks](review-of-operator-checks.md), [review-of-peak-checks](review-of-peak-checks.md) | Second readings of changed tests and checks, oldest first |
