# Supply cost with ample capacity

## Problem

The market's schedule should cost at most 5% more than the cheapest schedule of the same energy. On `ample`, seed 502 gave 7.1%, and
eleven other seeds 2.2% to 4.6%.

Seed 502 is a windy day. Its first tranche cost about £16/MWh at night and £18 to £21 in the afternoon, so afternoon arrivals booked
the night. Later orders would have exhausted that tranche anyway, and the night ended near £60. From 15:00 to 17:30 the market used 220
kWh, and the optimum 1,470. About a third of the gap is in the night's slots, whose wind forecast changed after the fills were firm.

## Options

Each option changes only how a buy compares slots, and not what it pays. Figures are the percentage above the optimum, one run each.

| Rule | Seed 501 | 502 | 503 | 504 |
|---|---|---|---|---|
| Before | 3.2 | 7.1 | 3.0 | 4.0 |
| £5/MWh off slots at the gate | 2.7 | 5.3 | 2.2 | 2.9 |
| £10 off them | 2.5 | 4.8 | 2.3 | 3.1 |
| 40% of their distance to the window's highest price, up to £20 | 2.6 | 5.5 | 2.3 | 3.2 |
| £10 off, falling to zero over four hours | 2.6 | 3.6 | 2.4 | 2.2 |
| £15 off, falling over twelve hours | 2.9 | 3.9 | 2.8 | 2.9 |
| £7 off the next hour and the window's last slot | 2.4 | 3.4 | 1.8 | 2.0 |
| £7 off the next two hours | 2.7 | 3.5 | 2.1 | 2.1 |
| **£6 on slots from two hours ahead** | 2.7 | 3.7 | 2.2 | 2.1 |

The last was chosen because it needs no state and no parameter: £6 is 3% of `expected_rent`, and bounds what the rule can cost a device.
Seeds 505 to 508 were not used to choose it, and went from 2.8, 3.9, 2.3 and 3.0 to 2.6, 3.0, 1.9 and 2.3.

The rule assumes that later orders raise distant prices. Where flexible load is too small for that, it only costs; set `expected_rent=0` there.
A root could instead compute the price at which its enrolled devices' typical demand fits the merit order, and signal it. That was not built.
