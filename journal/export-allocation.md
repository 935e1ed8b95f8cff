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
change of the rationing rules in between. No combination of these passed 97.8.

Two options were not tried. Gold orders are full before their deadline is extended, which leaves 0.2 points of the last slot unused, but an
amendment promises to keep the fills that fit. Serving young orders last would avoid some cancels, but arrival time must not help.

## The rest of the edges

The first attempts had looked at slots. This time the duals of the optimum priced every fill, and the loss was summed by kind of order.
The fills of the worst orders then showed three causes.

- **First slot, 0.3 points.** The gate gave all headroom away, down to orders that start 25 minutes into the slot. An order placed a minute
  later could have covered most of the slot, and got nothing.
- **Last slot, 0.4 points.** It is full ahead, but half empty after ten minutes, as deadlines pass. The orders that could have used that
  headroom had completed in the scarce slots by then.
- **Moved deadlines, 0.15 points.** A later deadline inside the same slot adds a second fill, and the two took twice the headroom.

| Rule | Seed 501 | 502 | Without it, from all four |
|---|---|---|---|
| Before | 97.67 | 97.50 | |
| E alone: a late start gets its first slot at the last review before it starts | 97.95 | 97.76 | 97.98, 97.83 |
| F alone: an order reserves energy for its last slot | 97.78 | 97.58 | 98.15, 97.91 |
| G alone: an order's part-slot fills share their headroom | 97.82 | 97.62 | Not run |
| H: rule A for the first slot too | Not run | Not run | 98.17, 98.10 |
| E to H | 98.29 | 98.12 | |
| **E to H, with no reserve for gold** | 98.25 | 98.10 | |

E and F alone are their first versions. Gold's reserve cost the worst 1% of gold buyers up to 1.2 points, since shorter fills hold the start of the slot.

| Rejected | Gain on 501, 502 | Why |
|---|---|---|
| Move fills to the last slot when an amendment extends the deadline | 0.07, 0.07 alone; 0.09 with E to H | An amendment promises to keep the fills that fit |
| Give every level gold's holdback in an uncontested last slot | 0.07, 0.04 with E to H | As C above |
| Turn a part-slot buy into relief once it starts | 0.02, −0.02 | No gain |
| Ignore late arrivals in a slot's scarcity | 0.03, 0.01 | No gain |
| Avoid the next three hours, so that less is delivered before a cancel | −0.07, 0.06 with E to H | No gain |
| Serve early ends last at the gate too | −1.2, −1.2 with E to H | Their headroom returns, so they displace nothing |
| Remove B, since F has the same purpose | −0.11, −0.24 with E to H | Both are needed |
| E on a first day that is expected to be short | 0.3 on that day (502) | It idled headroom on an estimate alone, and failed about 1% of the fault simulation's seeds |

E is an exception to the rule that no headroom idles from the gate on: the headroom waits, but only until the order could first use it. It needs a
day of history, so the fault simulation never reaches it. `SlotPreferencesTest` covers it.

The first version of G stalled 6 of 9,000 fault seeds. An order raised its lower fill by the free headroom, which took none of it, and stopped.

| Seeds not used for tuning | 601 | 602 | 603 | 604 |
|---|---|---|---|---|
| Before | 97.46 | 97.49 | 97.45 | 96.98 |
| After | 98.03 | 98.12 | 98.05 | 97.67 |

**The target is met narrowly, and missed on one seed of four.** Cancelled orders take 0.8 to 0.9 of the remaining points.

**Wrong guess:** that the rules cost buys 0.2 points on `shortage-5` (98.19 to 98.00, seed 501). The old rules with `deadband_permille=29` give
97.98, and seeds 502 and 503 moved by −0.01 and +0.06.

## Rent

**Wrong guess:** that the rent came from export congestion. On seed 502, `max_curve_rent=0` lowers it only from £452 to £360, and to
nothing between 09:00 and 15:00 UTC.

The other 80% comes from evening and night, when buyers release energy by amendment or cancel: 19% of all that they book. If the price has
risen, a buyer gets back what it paid, the supplier buys back at the new price, and the feeder's rent account keeps the
difference.

Leaving that difference with the supplier would cut rent to about 2% of charges. It was not built: no device would pay less, and a
feeder would have to remember the energy prices behind its fills.
