# The depth of the energy price

[One position for each shard](supply-position.md) has replaced this design.

## Problem

A feeder sold its whole allowance at the price of the tranche in which the root's load last ended. With 1 kW at £50 and the rest at
£300, a buy limited to £60 got 5 kWh, and a second home sold it back at £300. On whole scenarios the supplier got up to 17% less than
the merit-order cost, and the audit passed.

## Designs

Only the last was built. The others were rejected on paper.

| Design | Why not |
|---|---|
| Divide what is left of each tranche again after every report | A slice in flight is spent twice. Two feeders can buy 125% of the cheap supply and sell the excess back |
| Escrow the quantity before the next edge, as headroom | Beyond the slice the only safe price is the last tranche's. A release, a curtailment and a cut-off feeder need a price at once |
| Escrow every edge | Up to 256 totals per slot and link, and each publication voids them |
| **A fixed share of the whole curve, and transfers of load** | |

Feeder `i` has a share `w` and a load `y`, and trades on `w × C(y ÷ w)`. If the shares sum to at most 1 and the loads to the net import,
convexity puts the sum at or above `C`, with equality when all loads are in one tranche. The escrowed state is one number per slot, and
it does not depend on the publication. `core/supply/package-info.java` has the two-phase round that moves it. A transfer lowers the
summed cost, and that gain moves from the supplier to the *supply spread*, so the spread measures what homes overpaid.

What is guaranteed: all homes together, and all trades from any balanced state on, pay at least the merit-order cost of their net flow.
Two homes can still buy, wait for *others* to raise the price, and sell. That sale displaces dear supply. Forbidding it would pay every
seller the price at base load.

## Measurements

Seed 7101, one run each, `simulate` at its default speed of 120. Built-in scenarios have scale 0.002, and `cold_suburb` five days.
"Before" is the parent of `f38852f`, which has the slices alone. "Final" is `2de9674`, which also has minimum powers from another
change. The supplier's deviation covers slots with one publication.

| | Supplier, % from cost: release | Final | Served %: release | Before | Slices | Final | Spread, % of charges: slices | Final |
|---|---|---|---|---|---|---|---|---|
| `ample` | −1.7 | 0.003 | 100 | 100 | 100 | 100 | 1.6 | 0.6 |
| `evening-peak` | −7.8 | 0.001 | 91.47 | 91.37 | 91.34 | 91.14 | 7.4 | 2.9 |
| `herding`, first publications only | −16.9 | 0.001 | 91.25 | 91.20 | 91.15 | 90.92 | 7.2 | 2.4 |
| `wind-drop` | −0.8 | 0.001 | 91.45 | 91.46 | 91.46 | 91.27 | 6.4 | 2.0 |
| `city_churn` | −6.2 | 0.001 | 91.28 | 92.80 | 92.72 | 92.73 | 5.9 | 1.7 |
| `cold_suburb` | −7.5 | 0.001 | 82.31 | 82.69 | 82.69 | 82.63 | 7.5 | 2.7 |
| `rural_solar` | −1.3 | 0.001 | 88.96 | 89.08 | 89.02 | 89.12 | 6.9 | 1.3 |

**Wrong guess:** that paying the worse price beyond a slice would cost homes 2 to 3%. It cost 6 to 7%, nearly all from the gate on, where
a feeder serves its whole queue in one tick. So a fill beyond the slice now waits for a round. Each cell is served % / spread %.

| Rule, on `f38852f` | `evening-peak` | `city_churn` | `cold_suburb` |
|---|---|---|---|
| No wait | 91.34 / 7.38 | 92.72 / 5.92 | 82.69 / 7.45 |
| The excess waits up to 3 s | 90.87 / 0.71 | 92.68 / 0.14 | 82.22 / 0.12 |
| The whole fill waits | 89.87 / 1.21 | 91.17 / 0.84 | 81.17 / 1.95 |
| Only the first pass over the queue waits | 88.61 / 2.91 | 91.57 / 1.78 | 81.68 / 1.74 |
| No wait from the gate on | 91.35 / 6.58 | 92.70 / 4.85 | 82.66 / 6.83 |
| The excess waits, and part slots get no leftover meanwhile | 90.77 / 0.62 | 92.57 / 0.16 | 82.26 / 0.03 |
| The excess waits, and slots compare by first Wh, not mean cost | 90.90 / 0.69 | 92.62 / 0.16 | 82.18 / 0.09 |
| The excess waits, at most 60 s of market time | 91.32 / 4.99 | 92.72 / 2.64 | 82.70 / 3.50 |
| **At most 90 s** | 91.30 / 2.28 | 92.81 / 1.41 | 82.68 / 2.56 |

At speed 120, 3 s is longer than the gate's lead, which loses energy. At speed 1 the market timeout never applies: `evening-peak` gave
91.38 / 8.16 without the wait and 91.40 / 0.27 with it. The 90 s was chosen on these three runs. Comparing slots by mean cost changes
little but the number of fill rows, by 0.5 to 3%; [marginal costs](bugs/bug-skipped-cheapest-slot.md) have since replaced it. The running slot does not wait, because its energy perishes and the fault simulation
requires an immediate fill there. The wait has a cost: on `city_churn`, orders filled whole at their command fell from 18% to 8%.

`EngineBenchmark 333333 7102 3333:40 3333:40`, last phase, three runs side by side on an overloaded machine:

| | µs per command | Ticks, % of a core | Bytes per device |
|---|---|---|---|
| Before | 6.27, 6.51, 5.27 | 4.6, 4.5, 3.8 | 525 |
| Slices | 6.90, 6.45, 5.56 | 8.3, 8.3, 7.6 | 532 |
| Final | 7.35, 6.47, 5.62 | 8.6, 8.0, 7.3 | 541 |

A round visits every feeder of its root twice, and under load one followed another. `RoundBudget` now charges each round a time per
feeder, with a burst of 15 s. On the same benchmark, with 750 feeders, one run each:

| ms per feeder | Ticks, % of a core | Spread, % of charges | MWh booked after the 10 s fill |
|---|---|---|---|
| "Final" above | 7.5 | 1.58 | 1,290 |
| 0, with the affected slots found once per signal | 7.1 | 1.58 | 1,290 |
| **2** | 5.4 | 1.54 | 1,289 |
| 4 | 5.4 | 1.75 | 1,196 |
| 8 | 5.8 | 2.01 | 1,121 |
| 16 | 5.7 | 1.98 | 1,113 |

On seed 8311, which was not used to choose, three pairs went from 7.8, 7.0 and 6.8% to 5.8, 5.3 and 6.8%, with a spread of 0.9% in both.
The effect on messages between shards was not measured. Reports of changed slots only were not tried.
A tree with one tranche per slot, or without trades and publications, runs no round.

## No wait at the command

The wait made the demo's documented order answer `partial`, where the release answers `filled`. Each cell is the change in charges, in %,
and the spread, in % of charges, for seeds 7101 to 7103, one run each. Served energy differed by at most 0.13 point.

| At a command | `shortage-50` | `suburb-day` |
|---|---|---|
| The excess always waits (`666d549`) | 0 / 3.2 to 6.0 | 0 / 1.6 to 2.1 |
| It never waits | 1.7 to 3.4 / 7.1 to 11.2 | 0.1 to 0.9 / 2.5 to 2.8 |
| **It waits only if the advance limit is below the order's energy** | 0.2 to 0.8 / 5.6 to 8.6 | −0.1 to 0.6 / 2.2 to 2.5 |

A second pass that completes the order changes one interval twice in an event, which the audit refuses.

## Republication

On `shortage-50`, seed 7103, one slot paid the supplier £3.67, below its cheapest published tranche. A new curve leaves loads in different
tranches at a cost that nobody paid, and each feeder skipped only the gain of its next round. **Wrong guess:** that one round removes that
cost. It does not if it was already open, or if a feeder is cut off. Nor can a feeder decide alone, because the gain can arise at the one that
receives the load. New prices at the same edges had the same fault.

Now the root marks the slot, and no feeder posts a gain until all confirm in one round that their loads are in the level's tranche.
`check_run.py` failed on two of seeds 7101 to 7103 before, and on none after. The property that publications alone leave the supplier's
payment unchanged failed on 35 of 1,000 seeds before, and on none after. It still failed on 5 with a tolerance of 2 Wh at the edges and
no mark from a feeder without load.

## Faults that the tests found

- Reports carried loads, which a commit outdates. They now carry net imports, which no round changes.
- A republished slot skipped its next gain however much later that came. It now requests that round at once.
- A round that a feeder missed was not repeated. The root now repeats all slots when its reachable share changes.
- Depth that a feeder requested and did not use stayed there. A plain round now follows.
- A feeder that moved away from an edge requested nothing, so its siblings could not sell at the higher price.
- Relief fills bypassed the slices. When only one side of a lot traded, the loads no longer summed to the net import: −1,339 Wh against −989.

## Limits

The files for bugs 17 to 19 and 34 describe later changes to the waits and to the supplier's payment.

A feeder got at most its share of a tranche's width in one round, [until rounds moved each edge by itself](bugs/bug-slow-depth-rounds.md).
A subtree that is cut off does not balance itself.

A gain can be posted at the feeder that receives the load, so the supplier's payment and the spread are meaningful only as sums over a tree.

With `-DsupplySeedCount=1000`, seed 622 of the merit-order property failed at `666d549` and before it: the supplier kept £0.08 that homes had
overpaid. The cause is unknown. One full-size supply point had a spread of 14.1% at speed 1 at `9d33847`, before the wait. It has not been measured since.
