# Minimum power

## Problem

An AC charger cannot follow less than 6 A, but the market spread a remainder over a whole slot and sold any leftover of headroom. On
seed 71 of the three independent generators, 34%, 39% and 47% of vehicles' orders had an interval under 1,380 W.

## Design

Every fill is at least the order's minimum.

- A remainder runs at the minimum, for a shorter time. It still takes that power from the slot's headroom.
- A booking that the advance share would cut short is rounded up to a whole segment. A short fill cannot be extended later if the
  slot fills up, which would waste the headroom that it holds.
- A release or curtailment that would leave less than the minimum removes the fill, and the matcher places the rest again. Shortening
  the fill instead would keep up to 690 Wh firm, but a fill that no longer covers its slot stops giving relief, which is a second
  kind of trade. I did not build it.
- Where other flow relies on the fill, a release stops at the minimum. A curtailment goes below it, because a turn of netted
  curtailment can be 1 kW. I first released such a remainder later; the fault simulation rightly called that a release with no cause.
- A slot with a small headroom counted as open, so nothing woke the queue when it grew. That wake-up existed only at the gate.

## Result

| Generator | Orders under 1,380 W | Energy bought, kWh |
|---|---|---|
| `city_churn` | 383 to 0 of 1,122 | 26,339 to 26,320 |
| `cold_suburb` | 1,373 to 0 of 3,549 | 128,389 to 128,336 |
| `rural_solar` | 342 to 0 of 730 | 23,377 to 23,356 |

## Later corrections

A [release shortens a fill](bugs/bug-20-amendment-drops-firm-energy.md), a [curtailment removes its remainder](bugs/bug-36-curtailment-remainder.md),
and a [parent knows its children's least steps](bugs/bug-36-stranded-headroom.md). The loss of a [split order](bugs/bug-39-split-orders.md)
had another cause.
