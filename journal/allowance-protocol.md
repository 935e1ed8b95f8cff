# Allowances, curves and prices

## Problem

Feeders must decide orders alone, in one commit, and their sum must never exceed an ancestor's limit, whatever happens to
messages.

## Prior work

Code was read for the systems. Papers were available only as excerpts.

| Approach | Idea | Outcome |
|---|---|---|
| Escrow, bounded counters | Rights as rising totals | Kept |
| Doorman | Expiring leases | Its own simulation overshoots to 106%, so a timeout frees nothing here |
| PowerMatcher | Sum curves up a tree and clip at a limit | Kept for prices. It limits by price alone, for one slot |
| TESP, DSO+T | A surcharge above the limit | The limit is soft |
| gsy-e | Forward orders up the tree | Parents would take the whole herd |
| Flow trading | Standing curves and a quadratic program | Standing orders kept; the solver is central and floating-point |
| Cost-function makers | A trade pays C(q + Δ) − C(q) | Kept as an integer ladder |
| Online knapsack pricing (arXiv 2010.00412, 2305.13293) | Flat, then convex in utilisation | The ladder's shape. It favours early arrivals |
| Sweeney's Automatic Market Maker and Fair Play (arXiv 2407.20814) | Service levels, shortage memory, a lottery | Levels and memory kept. With room for 280 of 400 homes, the lottery lost a home 5 to 7 evenings running; largest shortfall first lost 1 |

A model of one slot on a three-level tree had 205,142 states, all safe. Three variants overloaded: a cancel that skips the
headroom check, curtailing a seller that a sibling relies on, and a forecast that takes effect before the ancestors have
reserved it. The model did not check progress, and nearly all the faults later found in the engine were stalls
([deterministic simulation](deterministic-simulation.md)).

## Choices made by reasoning

These were not measured against their alternatives.

- **Mirror a table, not a stream of deltas.** A message holds every row changed since the last acknowledged version. The
  receiver always has a state that the sender really had, and one class serves both directions.
- **One interpolation.** A summary row is a falling sequence: capacity, eight rent points, eight rank bands, floor. Handing
  out a surplus, pricing, netting and rationing are the same step between two neighbouring points.
- **Bands are quantiles.** Fair rationing drives all ranks to one value, so fixed bands would put every order in one. Each
  band carries its own rank. Parents then need no history per child to share the marginal band.
- **Rank one review before the gate.** The study lost five points when allowances had not moved by the gate.
- **Price on net energy.** Utilisation as `buys ÷ (allowance + sells)` depends on the path: a buy followed by an equal sell
  gains money. A function of net Wh cannot, and a one-second fill barely moves it.
- **A blocked curtailment is a raised floor.** A feeder that cannot curtail a seller reports the import that it needs as
  part of its floor. Ancestors treat that like any other excess, so there is no further message type.
- **Ancestors signal holdback.** Otherwise rebalancing hands one feeder's held-back share to a sibling, which sells 70% of
  it, and so on toward 100%.

## What went wrong

The first engine rebuilt a curve whenever its boundary changed. Queued power depends on the time, so each rebuild differed by
a few watts, moved the siblings' targets and caused their rebuilds. With 4,000 devices and 21,000 commands, `simulate` spent
25 s in the markets. A deadband on what is reported cut that to 5 s, and the share served went from 90.18% to 90.16%. The
deadband and the lazy queue passes then caused most of the missed wake-ups that the fault simulation found.
