# The cause of a shortfall

## Problem

An operator's trial could not answer "why was this home short on Tuesday?". `curtailed` and `expired` named no cause, and the
explanation of an ended order got 404.

## Decisions

The rejected options were reasoned about, not built, except where a number is given.

| Question | Choice | Rejected |
|---|---|---|
| Where is an ended order kept? | Nowhere new: the gateway sums the device's events | A table of ended orders grows every snapshot, and costs each command that ends one |
| How does a feeder learn an ancestor's cause? | A column of the signal, written only during a curtailment | The binding depth in the terms selects the market that earns the rent, so reusing it would move money. Eight free bits cannot hold a kind and a depth of up to 256 |
| How is the change found? | At the query, from the binding market's record: the lowest limit in the period, or the last margin or forecast | A version in the signal and the event is a long per row. It would name nothing for an order that an outage never let fill |
| Which market denied an expired order? | The last that denied any order of the feeder in that direction | One more column in every order. The two differ only if the binding market changes inside the order's window |
| The home's share | In the event, so that it is the one of that time | Today's figure has decayed |

## Which change is the cause

A meter changes a capacity every 10 s, so "the last change" would often blame the measurement for a derating.

| Rule | Mixed simulation: seeds whose cause names a kind of change that the market never had |
|---|---|
| Each change marks the rows that fit before it | 8 of the first 200: a forecast that was only sent again marked the rows |
| It marks only those that it also lowers | 1 of 600 (seed 239) |
| A feeder also decides which rows exceed their capacity before a pass, and not at each cut | 0 of 1,400 |

In seed 239 opposite fills were curtailed together. The first cut put the other side above its capacity for an instant, so that side took an old mark
of its own row. It is a `lost_offset`.

Seeds 740139 and 740986 then failed, 2 of a further 3,000. After a jump of the clock, a review moved a measured reduction to the next slot and marked nothing.
The reduction now moves before the review.

The check is one of plausibility. `EventCauseTest` has the exact cases.

Explaining an ended order with a few events takes 6 to 30 ms with 1,000 or 200,000 devices, and up to 80 ms the first time. It reads all retained events of the device.

## Limits

- The answer ends with the events, after 7 days by default. Statements outlive them, but have no terms and no causes.
- A descendant's forecast is named as the cause, but not its upload.
- An expiry's cause was a classification, until the engine [recorded each wait](wait-reasons.md).
