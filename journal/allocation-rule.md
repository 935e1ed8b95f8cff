# The allocation rule

## Problem

Fills are firm and orders arrive over the evening, so whatever early orders book is lost to later ones. The targets are 98%
of the hindsight optimum over a fortnight, at most 2 points between early and late arrivers, and the worst 1% of homes at
95% of their level's mean.

## The study before the product

`studies/MechanismStudy.java` and `NestedStudy.java`: 2,429 synthetic homes, 18 feeders, 3 substations, 21 days, buys only.
Parameters were chosen on seed 1; the table is seed 8. Figures are percentages, and the last three columns are for the
scarce case.

| Rule | Served: tight / scarce / volatile | Gold / silver / bronze | Worst 1% of silver | Early / late silver EVs |
|---|---|---|---|---|
| Hindsight optimum | 100 / 90.6 / 94.8 | | | |
| First come, flat price | 86.1 / 75.8 / 81.1 | 77 / 76 / 76 | 0 | 100 / 52 |
| Price rises with utilisation | 91.8 / 77.3 / 85.0 | 78 / 77 / 77 | 0 | 100 / 61 |
| The same; a higher rank takes booked energy | 92.7 / 77.6 / 85.6 | 96 / 86 / 52 | 78 | 86 / 86 |
| Price, ranked queue and holdback (A) | 97.2 / 79.6 / 88.2 | 100 / 85 / 59 | 67 | 100 / 73 |
| A, moving fills to cheaper slots | 97.5 / 79.8 / 88.8 | 100 / 82 / 65 | 59 | 100 / 65 |
| A, yesterday's rank cutoff | 97.8 / 86.4 / 90.2 | 99 / 92 / 71 | 84 | 96 / 89 |
| A, expected rent (B) | 98.7 / 88.4 / 91.5 | 100 / 94 / 73 | 82 | 100 / 88 |
| B, advance share (C) | 99.0 / 89.4 / 93.4 | 100 / 95 / 74 | 91 | 96 / 94 |
| C nested, 16-point curves | 99.0 / 89.3 / 93.3 | 100 / 95 / 74 | 90 | 96 / 93 |
| C nested, 32 points | 99.0 / 89.3 / 93.4 | 100 / 95 / 74 | 91 | 96 / 93 |
| C nested, one exchange at the gate, not four | 99.0 / 84.2 / 92.8 | 100 / 92 / 62 | 84 | 95 / 90 |
| C, fixed allowances (even feeders) | 98.7 / 88.4 / 93.0 | 100 / 94 / 72 | 86 | 96 / 92 |

A price alone is not fair. Movable fills gained under a point, and taking fills away reversed 14% of orders. Nesting cost
0.1 point. Supply cost was 7% above the optimum, and in volatile weather early arrivers kept a lead of 8 to 11 points.

## Tuning the product

One run per cell, of `simulate` against the hindsight LP. F20 and F50 are `scarce-fortnight --scale 0.0005
--no-limit-prices` at 20% and 50% shortage (seeds 7 and 8). H is `herding`, seed 3, a first day. X is 14 days of
`export-congestion` at scale 0.0005, seed 10, counting sells. "Worst" is the first percentile of bronze homes against the
bronze mean of their own feeder. These seeds were used for tuning; [the manual](../docs/performance.md#allocation-quality) has fresh ones.

The first rank subtracted a fixed share of *full power over the remaining window* from what an order lacks.

| Share | H, % of optimum | F20 | F20 worst | F20 bronze early − late |
|---|---|---|---|---|
| 15% | 93.5 | 96.0 | 87.6 | 2.8 |
| 40% | 95.0 | 96.2 | 60.4 | 4.3 |
| 80% | 95.4 | 96.1 | 23.2 | 3.8 |

Laxity helps energy and ruins fairness: a home with a fast charger and a small need ranks low until the last hour, when
everyone is urgent. Three changes went in together, so only the last has a figure of its own.

1. **Pace by energy.** Expect an even share of the order's own entitlement from the remaining window.
2. **Rank by odds.** With `4 × shortfall`, silver at 25% outranks bronze that has had nothing. In F50 bronze got 7%, and its
   worst homes nothing. `unserved ÷ served` has no such ceiling.
3. **Yield part slots.** A profile of idle headroom by time of day peaked at 22:30 to 23:00, where heat pumps' night
   windows start mid-slot and take a whole slot's headroom for minutes of energy. Alone, this rule took X from 88.7 to 94.2.

| | H | F20 | F50 | F20 worst | F50 worst | F50 bronze served |
|---|---|---|---|---|---|---|
| Before | 95.0 | 96.2 | 96.0 | 60.4 | 0 | 7.3 |
| After | 95.8 | 98.1 | 98.1 | 93.8 | 83.1 | 21.6 |

A pace of 150% gave 96.2 on H and 92.4 for F20's worst; 130% is the compromise.

### Rent does almost nothing

The wrong guess, taken from the study, was that expected rent is the main lever. With a ranked queue that takes every slot
at its gate, capacity no longer idles, and there is little left to steer.

| Top rent / expected rent, £/MWh | H | F20 | F20 rent as a share of charges |
|---|---|---|---|
| 200 / 200 | 94.6 | 96.4 | 69% |
| 100 / 50 | 95.0 | 96.2 | 57% |
| 0 / 0 | 95.2 | 96.1 | 1% |

With the new rank, removing expected rent alone moved H, F20 and X by 0.0, −0.1 and +0.2, so it was deleted. Lowering the top
rent from 100 to 30 moved them by +0.1, 0.0 and +0.4 and halved the rent. It is now 20, enough to spread a herd and to show
where the network binds. No rent at the gate gained a further 0.2 to 0.3 on H and X, but relief was then paid for and never
recovered: total rent went negative.

### Failed

Letting deferred orders book any slot without rent in the next four hours was meant to fill the idle last hour of the night.
It gained 0.2 on H, and gave early bronze arrivers a lead of 8 points. At eight hours the lead was 28.

### Where the rest goes

On H the gap to the optimum was 1,186 kWh. Orders that were later cancelled had received 568 kWh, which only hindsight
avoids. About 560 kWh idled after 07:00, because orders with late deadlines had been served earlier. Export days have short,
unaligned windows, so their first and last slots weigh much more.

## Closing the gap

Fresh seeds gave 97.1% to 97.9% over a fortnight, and 93% to 95% for sells. Subtracting the market's schedule from the LP's by
time of day showed two losses besides cancels: idle slots at both ends of the night, and headroom held by part-slot fills.
F5 is F20 at a 5% shortage, and XD is one day of X. One run per cell; runs with the same rules and small changes of timing differ
by about 0.1.

| | F5 | F20 | F50 | H | XD | X |
|---|---|---|---|---|---|---|
| Before | 97.0 | 98.0 | 97.4 | 96.0 | 93.2 | 93.1 |
| After, without the last two rows below | 98.2 | 98.7 | 98.5 | 97.1 | 95.5 | 96.7 |

| Change, alone | Points | Kept |
|---|---|---|
| Expected rent that orders use to choose slots, but never pay | F5 +1.0, F50 +0.4, X 0.0 | Yes. £100/MWh gives all but 0.1 of what £1,000 does; it is £200 |
| On a first day, prefer the end of the window | H +0.7, XD −0.4 | Yes |
| Gold and undeferred orders yield part slots too | H +0.3, XD +1.9 | Yes |
| Yielded slots go to the earliest start, not the highest rank | XD +0.3, X +0.6 | Yes |
| Negative expected rent for relief | Under 0.1 | No |
| Return the headroom of a fill that ends early after a deadline was extended | XD +0.6 before gold yielded, then 0.0 | No |
| With that, let orders book their last part slot ahead | XD +0.8, X −0.1, H −0.1, F5 −0.1 | No |
| Open slots with a scarcity under 60% to all | F5 −0.1, X −0.1 | No |
| Advance share gain of 12, not 5 (two other seeds of F5) | 0.0 and +0.3; 25 adds under 0.1 | Yes. Firm at once falls from 61% to 52% |
| On a first day, yield only below 70% of a slot (five other seeds of XD) | −0.1 to +0.5 | Yes |

Removing expected rent had been the wrong conclusion from a right measurement. Charged, it took most of the bill and gained nothing.
Its use is to move gold and advance shares out of the cheap, contested middle of the night, and that needs no charge.

Scarcity is the share of a slot for which the best denied order waited, because that is the slot's dual value in the LP: one
more watt of headroom delivers that much energy. The same figure says which part slots are worth their headroom.

The guess that export needed better placed relief was wrong. On XD the market already had as much relief inside the sellers'
windows as the optimum.

With steering separate from price, top rents of £0, £1, £5 and £20/MWh gave 97.2, 97.2, 97.2 and 97.1 on H, with rent at 1%, 2%,
6% and 18% of charges and the same supply cost within 0.5%. It is £2, so that a quote still shows where the network binds.
The pace is 100%: with expected rent, 130% gained nothing.
