# Sells under export congestion

## Problem

Over a fortnight, sells reached 97.1% to 97.4% of the hindsight optimum. The target is 98%. Rent was 11% of charges, against 6% in
an import shortage. All figures are from `export-fortnight` in `tools/evaluate_allocation.py`, one run per cell. Runs with the
same rules and small changes of timing differ by up to 0.1 point.

## Where the gap was

The optimum was solved again with more and more of the market's schedule fixed. Figures are points of the optimum.

| Loss | Seed 501 | 502 | 503 |
|---|---|---|---|
| The optimum credits a part-slot buy as relief for the whole slot | 0.57 | 0.59 | 0.45 |
| The market's placement of buys | −0.05 | −0.04 | −0.04 |
| Sells that were cancelled after delivery began | 0.49 | 0.68 | 0.68 |
| The sellers' first slot | 0.39 | 0.46 | 0.48 |
| Their last slot | 1.14 | 1.05 | 1.12 |
| All eleven slots between | 0.07 | 0.11 | 0.13 |

Buys already relieve as much as they can, and hardly any headroom idles in the middle of the day. The avoidable loss is at the
edges. The optimum gives an edge slot to the sellers that cover most of it, which frees the middle for others. In the market,
sellers with a few minutes in the last slot booked it ahead. Those with late deadlines were turned away, filled in the middle, and so
never waited in the last slot. Its scarcity therefore stayed low, and the error repeated each day.

## Options

| Rule | Seed 501 | 502 | Kept |
|---|---|---|---|
| Before | 97.40 | 97.14 | |
| A alone: yield a last slot covered under 35%, after a short slot | 97.43 | 97.22 | |
| B alone: an order served at a gate may book its last part slot beyond its advance share | 97.47 | 97.28 | |
| A and B | 97.62 | 97.48 | Yes |
| A, and B from the order's arrival | 97.62 | 97.48 | No. It would favour early orders |
| A and B, ignoring the holdback too (C) | 97.72 | 97.54 | No. Bronze could take what is held for gold |
| A and B, taking that slot before all others | 97.69 | 97.55 | No. It overrides large price differences |
| A and B, booking mildly scarce part slots at the top rent too (D) | 97.65 | 97.52 | No |
| A to D, with scarcity as the 85th percentile of denied power, not the maximum | 97.67 | 97.67 | No. It needs a histogram for each feeder |
| The same at the 70th percentile | 97.47 | 97.38 | No |
| Alone: never yield a slot covered 40% or more ahead of the gate | 95.16 | 94.20 | No |

A makes room that only B can use, so together they gain more than their sum. They also gain 0.2 to 0.3 on a first day, and move
buys by under 0.05. Seeds 511 to 513, which were not used for tuning, went from 97.2, 97.4 and 96.8 to 97.6, 97.8 and 97.1, with a
change of the rationing rules in between. **The target is still missed**: no combination passed 97.8.

Two options were not tried. Gold orders are full before their deadline is extended, which leaves 0.2 points of the last slot unused, but an
amendment promises to keep the fills that fit. Serving young orders last would avoid some cancels, but arrival time must not help.

## Rent

**Wrong guess:** that the rent came from export congestion. On seed 502, `max_curve_rent=0` lowers it only from £452 to £360, and to
nothing between 09:00 and 15:00 UTC.

The other 80% comes from evening and night, when buyers release energy by amendment or cancel: 19% of all that they book. If the price has
risen, a buyer gets back what it paid, the supplier buys back at the new price, and the feeder's rent account keeps the
difference.

Leaving that difference with the supplier would cut rent to about 2% of charges. It was not built: no device would pay less, and a
feeder would have to remember the energy prices behind its fills.
