# Independent tests of 0.3.0

The tests and verdicts are by a model that wrote none of the product's changes.

## Exclusions of the mixed simulation

Each of the four had a real cause, and none hid a bug in seeds 1 to 1,500 or 500,001 to 506,000. Each excused more than its cause.

| Check | Exclusion | Verdict | Now |
|---|---|---|---|
| `RENT` | Every slot, for the rest of a run with a recovery. A derated slot, also for the rest of the run | A recovered market must fill nothing, so it can prevent a purchase | A recovery excuses only the deficit that exists while it is unconfirmed. A derating excuses its slots until the network is next idle |
| `SALES_RESTRICTED` | Every release, and every input with a curtailment | A part-slot fill has freed no headroom. A whole-slot fill has, so its release must fit the pending limit | Only curtailments and releases of part-slot fills are left out |
| `SOLVENCY` | Every input on several shards with relief | The sale precedes the purchase | Checked after every input. The tolerance is the price range on fills from the queue that had an opposite order in their slot, until the network is idle |
| `TERMINATION` | Any endless events without a curtailment ended the seed as a pass, with no check of its settlement | Steps of the unsold headroom are documented, and occur in 1 of 1,000 seeds | In the last minute no order may reverse a change, and each slot must have both directions. The seed then settles every slot |

With planted faults, these seeds of 1 to 3,000 fail. No fault was planted for the last two checks.

| Fault | Check | Before | After |
|---|---|---|---|
| A release uses the limit of a curtailment. `LIMITS` catches most of these too | `SALES_RESTRICTED` | 0 | 69 |
| A withdrawn order pays no premium | `RENT` | 9 | 10 |

Two guesses about relief in flight were wrong. A premium can be zero, so the rent does not identify a sale (seed 208). And a seller and its buyer can share a feeder
while their round runs on another shard (seed 310,384).

## Other changed checks and proofs

| Change | Verdict |
|---|---|
| `SOLVENCY`: on several shards, a fill at a price that only the previous curve had, within 1 s of a publication, makes the period inexact | Needed. In seed 209,513 a limit order filled after 5 s without events, before the curve had arrived |
| `ProgressChecker`: a limit buy may stop 2 Wh for each market before a tranche's edge | Accepted on several shards, where a share rounds to 0 Wh. One shard stays exact |
| `ProgressChecker`: a cut-off feeder's order may lack 1 Wh for each fill but one | Accepted: each fill rounds toward zero |
| [No rule lets homes fund every premium after a removal](relief-without-locks.md), and none the loss on energy after the slot's end | Both proofs accepted |
| `SupplyAudit`: a removal excuses unfunded relief like a change of margin | Rejected as first written: one removal excused every slot of its tree, even those that had ended. Accepted with the removal's time |
| [A slot netted on both sides cannot be cut without headroom](one-sided-netting.md#curtailing-to-one-side-at-the-rebuild) | Accepted for buys and sells on different shards. It does not cover one shard, an ancestor that could make room, or a derating that was pending at the upgrade |
| `CURTAILMENT_ORDER` reads the period of the limit, and not the end of its slot | Accepted. It is stricter inside that period |
| `ReleasedResponses` skips the release margin of a home with a release or curtailment since the upgrade | Accepted. It is weaker for those homes only |
| `LossyRecovery` adds its feeder with a forecast of 0 W | Accepted. Without one the feeder gets no headroom, and the fault cannot reach its checks. The forecast takes no headroom, and both assertions are unchanged |
| [No rule keeps gapless sequences, every plain cursor and no skipped event](recovery-epoch.md#plain-sequences-examined-again) | Proof accepted |
| A plain `after=N` works until the device's first event after a recovery | Safe while each recovery continues the history of the one before. **Rejected otherwise:** after restores of an older and then a newer backup, a client with an event of the first restore gets 200. It keeps that lost event and misses the one with the same sequence, until the device's next event, which may never come. The rule was removed, and `RestoredCursorTest` has the case |
| `BookMemoryTest.lowPowerFillsOfAcceptedOrdersNeverFillTheMemory` replaces an expected failure | Accepted. The old test never reported pressure, so it demanded one remedy. The new one has the same workload and tolerance, and bounds the memory. It is narrower: such orders still book further slots only at the gate, now from 80%, as the manual says. Under high pressure it checks the first gate only |

## Finds

| Find | Trigger |
|---|---|
| A derating showed as effective with 9 kW firm above its 2 kW | A parent recovers from an older state, and gets the derating before it has synchronized with its children. Seed 502,775 of the mixed simulation |
| Homes paid less than the merit-order cost, at a premium of zero, and the supply spread ended at −£0.03 | The slot ends, or a derating arrives, between a sale of relief and its purchase. The simulation heals before a slot ends, so it cannot show the first |
| A revocation or a change of parameters gets 409, although the only other change was acknowledged up to 5 s earlier | A restart of all nodes, on a simulated clock and busy cores, until trading resumes. The inferred cause is that the halted clocks still differ |
| Adding a feeder that was added before, with another rating, gets 503 and the advice to repeat the call, each time | The control shard accepts it as a repeat, and the shard's refusal becomes 503 |

The loss after a slot's end is a documented limit. The rest were fixed.

## Attempts to lift a restriction

These ran over HTTP and the command line against three real nodes. None lifted a restriction, apart from the two documented cases below.

| Kind | Attempts |
|---|---|
| Retries | `replace` and a lower margin after a later derating: with the same key, no key or another token, and with a stale, future, empty or `*` version. Repeats of an enrolment after a removal, a token after its revocation, a feeder, a forecast and a file. Keys and versions after the record has dropped them |
| Reruns | `cluster load` with the same, reordered and CRLF files. `fleet` again, with another run id, and with edited events |
| Concurrent operators | 60 rounds in which three margins, a `replace` and a derating race through three nodes |
| Restores | Before the confirmation: a load, a pause, a move, a restart, an amendment, opposite orders, and a backup with its restore. Earlier tokens and versions. Versions and cursors of an earlier restore of the same backup. A forced recovery from a stale survivor |

- `margin --idempotency-key` executes again after 150 later changes of that margin, because the record has dropped the key and the command reads a new version.
- A feeder that is added before the confirmation is no recovered market. It gets no allowance, but its own opposite orders fill.

## Client histories under faults

A black-box checker outside the repository records every HTTP and Java call against seven nodes, and checks the record. It was written for 0.2.0, and needed these changes and no others:

| Call | Change |
|---|---|
| Every write through `operate` | One random `Idempotency-Key` for all its attempts |
| Limits and margins, also in `fault_late_operation` | `If-Match` with the `requestedVersion` of `GET /v1/markets/{id}/change`, read once before the first attempt |
| Limits | `"aboveRating": true` |
| `reload` | It also reads each device's `epochId` from `GET /v1/devices/{id}/events?limit=1`. Pages, final reads and `Last-Event-ID` then send `N@epochId`. The workload before a forced recovery inherits those ids |
| After a restore or a forced recovery | `cluster confirm-recovery --yes` first in `resume_after_loss`, and also before the lost feeder is added again |

A *mixed* variant tries the engine's parts together. Of its orders 40% sell, 40% have a minimum power of 1.38 or 3 kW, 40% a limit price of £50 to £250, and 20% cover parts of slots.
A fifth of its limits each are an outage, a third of the usual value, and an eighth of it for import. Since capacities can then be negative, it checks each limit only in the direction of the flow.
It also checks that no order is delivered in an outage, and runs `audit`.

The runs shared four cores with other work, where the checker asks for six.

| Seed | Faults | Decisions | Result |
|---|---|---|---|
| 14 | 11, and a restore | 109,641 | No violation. It reached the checker's limit of 430 s during the forced recovery, which was therefore not checked |
| 15 | 13, a restore and a forced recovery | 81,946 | No violation |
| 14, beside three busy loops | 4 kills of all nodes | 8,316 | 2 false 409s |
| 21, mixed | 7 | 37,438 | 4 false 409s after a kill of all nodes |
| 22, mixed, with 1,000 more commands/s | 5, a restore and a forced recovery | 35,585 | No violation |
| 23, mixed, with 500 more commands/s | 8, a restore and a forced recovery | 83,994 | No violation. `audit` passed, and showed an unfunded premium of −£0.06, which was [a gain](relief-without-locks.md#the-amount) |

The mixed runs catch 27 of the checker's 28 planted errors. They miss 5 kW too much at the supply point, so they show nothing about its limit beyond `audit`.
An earlier run of seed 14 left the cluster unhealthy 60 s after a kill of all nodes. That did not repeat in 8 such kills, after which every feeder decided within 18 to 49 s.

## The operator's month

A second model ran this from the manual alone, on unchanged programs: SimBench MV1.101 at twice its load (1,061 markets, 2,286 devices, three aggregators), with Elexon's prices of
January 2025, at clock speed 2,400. Three nodes, the fleet, builds and a second cluster shared three cores, so the month's cluster was overloaded throughout.
It says nothing about speed or allocation quality. The exact cases ran on a network of nine markets. Each time is one run.

`audit` passed on 478,106 decisions and 744,100 events, in 300 s. It also passed on each small cluster.

| Job | Result | Evidence |
|---|---|---|
| Invoices | Done | 324,328 lines, the invoices and settlement each sum to £27,315.07218870. An aggregator's own invoice equals the operator's copy |
| Readings | Done | One reading 1.25 kWh short gave the only imbalance, −£0.1070375 at £85.63/MWh. The one omitted reading was listed |
| An aggregator's recovery | Done | A snapshot plus 6,311 events had no gap. Across two kills and two SIGSTOPs, a snapshot plus its events equalled a later one in all 346 future rows |
| Access | Done | 17 calls with 7 kinds of token. Expiry, service levels and quotas hold |
| Switching | Done, with two fixes | 42 kW became 10 kW below a 10 kW substation, and 42 kW again on return. With a shard leader killed or stopped, 8 switches were reserved in 1.1 to 2.7 s, within the limit. In the month one took 3 s, and its return over 90 s |
| Ratings, added markets, retirement | Done | The root's base load fell by the retired feeder's. The month billed no energy after a retirement or in an outage |
| Ownership | Done, with one fix | All 2,286 devices were transferred while they traded. The old owner gets 403, and the new one sees no earlier event |
| Measurements | Done | 18 kW above 28 kW of committed flow left 12 kW after 1.05 s, and showed in the metric. A stale measurement kept its reduction, also through a restore |
| Explanations | Partly done, then fixed | Only 2 of 15 orders that expired in their feeder's outage named it. The fix has a test, but the month was not run again |

Not tested: 200,000 devices, the dashboard, the Java client, and the firing of an alert. Server-Sent Events pass through nginx with a plain `proxy_pass`.

| Find | Trigger | Now |
|---|---|---|
| A confirmation completed another operator's switch to another parent, and so freed the path that the feeder was on | The call named neither the switch nor a version | Another token needs `If-Match`, which `switch --to MARKET --confirm` sends. A call with neither still works for the token that began the switch. The Java client at first passed the check with a version that it had read itself |
| A repeated import restored a removed device, and its summary did not show that | Any bulk enrolment with that row | Refused. An enrolment on the feeder restores it |
| An expiry in an outage named an ancestor, and no change | Base load overloads the ancestor, whose allowance is then below the outage's 0 kW | It names the feeder |
| A repeat of a switch with its key got 400 | The switch had been confirmed, and the gateway checked it before the shard saw the key | It succeeds, as does that of an added market after a rerating or a retirement |
| `confirm-recovery` did not ask for lost ratings, switches or retirements | A restore | It asks for them, but cannot list them |
| The fleet failed on 27 January, although every shard had a leader | One device had 160 commands a day, each behind the last, and fell 10 minutes behind | Documented. A rerun continued, with the overdue rows |

With 48 concurrent transfers on the overloaded cluster, half got 429 for 1,024 queries in progress. With 6, all succeeded. That run was not repeated, but a cause was found:
a lookup asks every shard and ends with the first answer, so nothing bounded the requests at a slow one. In a test, 300 sequential lookups left 300 there. The client now delays each batch by 2 ms for each unanswered one.
About 100 of those transfers had executed, and got the 429 from the read that follows. A repeat is harmless.

### Further attempts to lift a restriction

The first two finds above lifted one. These did not:

| Kind | Attempts |
|---|---|
| Retries | Earlier ratings and limits after a lower rating, with the same key, no key, and a stale, future or `*` version. Keyed repeats of a confirmation, an abandonment and a device change. An added market after its rerating, forecast and retirement. An older measurement |
| Delayed calls | A higher rating, a device's higher rating and a confirmation, held in a stopped node while later changes executed |
| Reruns | `cluster load` after a rating, a switch, a removal and a transfer. `fleet` after a rating and a retirement |
| Concurrent operators | 25 rounds in which four ratings and a limit race through three nodes |
| Restores | With a switch open: earlier tokens and versions, and, before the confirmation, a switch to a newly added substation |

An aggregator with a quota could also restore, with any rating, a device that an operator had removed or derated. The device now keeps one bit for that, and only an operator restores it.
Refusing every restore by an aggregator was rejected, because a customer who returns would use up its quota.

A second reader accepted the change to `AccessApiTest.bulkEnrolmentWithABadDeviceChangesNothing`. It keeps every assertion, but restores the device on its feeder first. It did not check that the refused call enrols no other device, and now does.

## The last attempts

Two more testers tried to lift a restriction by stalling a node or a command.

| Find | State |
|---|---|
| A delayed limit above the rating lifted a later, lower rating | Fixed |
| A repeated `add-market` overwrote a later forecast | Fixed |
| A command read its version from a stalled node, and so reversed a later change | Fixed |
| A delayed `switch --confirm` confirmed a later switch | Fixed |
| A repeat executes again once its idempotency key is evicted | A stated limit |
| A stalled `cluster resume` or `cluster confirm-recovery --yes` applies to a later pause or recovery | Open, with no test in the repository |

On `40669fcc`, the clients' records showed no violation in two runs with 25 faults and 163,402 recorded decisions, each with a restore, a forced recovery and an audit. They did not cover invariants 5 and 8, rationing, invoices, power loss or full size.
A tester who used only the manual installed the program both ways, and completed the tutorial, the runbooks and a month of 400 devices with a clean audit. Eight passages needed a correction.
