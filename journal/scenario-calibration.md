# Calibrating the shortage of generated scenarios

## Problem

Fairness is measured at shortages from 5% to 50%, on feeders that differ in size and device mix. A limit in kW per
device would give each feeder and seed another shortage.

## Choice

Limits are derived from the generated orders. Under one limit, unserved energy is a minimum cut, which `SubtreeDemand`
approximates with a few dozen intervals per day, and bisection finds the limit. A root gets the requested shortage.
Every third substation and fourth feeder is slightly tighter, so that all three levels bind.

The table shows the percentage that the hindsight LP leaves unserved on `evening-peak` at scale 0.001, for seeds 1 / 2 / 3.

| Requested | First version | Final |
|---|---|---|
| 0 | 1.5 / 0.7 / 0.1 | 3.4 / 2.4 / 1.5 |
| 5 | 5.6 / 3.6 / 2.5 | 7.7 / 6.0 / 5.6 |
| 15 | 14.2 / 12.5 / 12.1 | 16.7 / 15.8 / 15.6 |
| 30 | 29.1 / 27.2 / 26.9 | 31.8 / 30.8 / 30.6 |
| 50 | 44.6 / 45.2 / 36.9 | 51.5 / 51.6 / 50.4 |

## Wrong guesses

A cut is a lower bound on the shortage, so the first version should never have fallen below the request. Two changes
fixed that. They were measured together, but the second does nothing at a request of 0, so that row shows the first alone.

1. Sell windows started and ended on any minute. The LP credits a part-slot sell with relief for the whole slot, which no
   safe schedule can deliver. Relief orders now use whole half hours. This lowers the optimum by 1.4 to 1.9 points at a
   request of 0, and so raises every "share of the optimum". On scenarios with part-slot sellers, expect a lower share.
2. Limits stay above the peak base load, which capped the shortage. Base load per device now falls by 0.8% for each point
   of requested shortage.

The cut ignores deratings, limit prices and the whole slot of headroom that a part-slot buy takes.
