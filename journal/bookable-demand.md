# A grant goes to the demand that can trade on it

## Problem

Of mixed seeds 200,001 to 230,000, 50 left an order waiting beside headroom. In most, a feeder held a grant that its queue could not use, or a sibling held one for
an order that yields. The method was to print, for the failing row, each market's target and summary beside the matcher's verdict on each queued order.

## Causes

| Cause | Example seed | Rule now |
|---|---|---|
| A mean power below the 100 W that open a row before the gate was granted exactly | 202,035 | A step before the gate is at least 100 W |
| Holdback applies to the allowance, so a grant of floor plus request left nothing open. The rest went to yielding orders, or back to a seller's pledge | 200,131 | If the bookable demand fits, its steps and its holdback come next |
| Yielding orders made a row count as rationed, so the deadband kept every small rise | 201,385 | Only bookable demand rations. Otherwise a rise is kept only if the queue already fits, with its holdback |
| A release at its minimum power had the top rank although it exceeded the unsold headroom. A small order hid its step | 201,410 | It is demoted like an oversized order. A release that fits reports its step first |
| A release that only shortens a fill reported a step of 1 W | 238,691 | Its step is the fill's power |
| An unranked request ignored limits inside the slot, and the cost floor of the home | 208,231, 209,298 | It is at most what the matcher would book |
| A period whose limit is below the minimum power made a request | 242,489 | It makes none |
| An order that yields, or refuses the price, used up the device's rating in the requests | 204,843, 209,598 | Demoted requests limit only each other |
| A ranked order began to yield when its feeder's grant made the limit bind, and kept its reported rank | 209,562 | It always reports the yielding rank. If no limit binds, ranks decide nothing |
| Under a capacity, only the ranks of a summary changed, so it was not sent | 215,634 | `Summary.BOOKABLE` passes the deadband |
| An amendment without a valid quote kept the advance limit of the old terms | 215,412 | New terms clear it |
| A claim treated a negative capacity as a pledge | 237,281 | It reads the allowance and the target |
| No pass over the queue followed: headroom rose above the room left for a minimum power, or while a level closed, or a claim began or ended without a signal | 221,422, 244,436, 232,188, 238,658 | Each wakes the queue |
| The same after a claim had raised the awaited headroom, or under a limit inside the slot | 416,905, 406,602 | A row in which an order was limited wakes the queue at each rise |
| A gold step above its feeder's capacity hid the steps of all siblings. The 100 W step had made this common | 420,563 | Such a step has the lowest priority |
| A claim closed a substation whose own sells offset its buys, although its parent could not net them | 416,888 | That child gets no claim flags |
| A release lowered the reported floor, so the end of a waiting curtailment changed no compared power. The targets stayed mandatory | 412,253 | A row with a reported `REQUIRED` is always reported again |
| The deadband kept a pledge of 1 W, and with it the netting side | 420,349 | It keeps no target below the top rent point |

`UnusedGrantTest` has five of them as scripts, each of which failed before. Seed 5,136 of the fault simulation also stopped idling.

## Options

| Option | Result |
|---|---|
| Yielding orders request nothing | Rejected by reading. The limit would stop binding, they would book, and it would bind again |
| The step includes the holdback | Rejected by reading. Under real congestion every share would be unusable, and move to the first children of equal rank |
| Raise each queue by the holdback of one step | Rejected by reading. Queues would advance by 100 W a round |
| A pass over the queue after each curve with open headroom | Rejected by reading. It would cover most missed passes, but repeat for every order that waits for its advance share |
| The parent derives the bookable demand from the bands' ranks | Built. 4 of 21,000 seeds still failed, one because a change of ranks alone is not reported. It also needed a new rank for the first-come policy |
| **A summed column, and steps and holdback after it** | Kept |

## Results

| Measurement | Before | After |
|---|---|---|
| Mixed seeds in which an order waits beside headroom | 50 of 30,000 | 3 of 39,500 new ones, from 600,001 |
| Share of the optimum, seed 7101: city, suburb, rural, scarce day, evening peak, export day | 93.2, 97.3, 98.0, 97.8, 97.9, 94.8 | 93.2, 97.3, 98.0, 97.8, 97.9, 94.7 |

The shares precede the last five rules. The second column includes the changes to [claims](grants-by-claims.md). The causes were fixed in batches, so no single rule has a rate of its own.

## Changes that nothing detected

| Cause | Seeds | Rule now |
|---|---|---|
| Under a limit inside the slot, a full row made no request. A release reported the position with that empty queue, and the row then counted as current | 631,794, 636,436 | Each change of such a row rebuilds its curve |
| A row detects a rise in the headroom of its lowest open level. Under a claim that is only what the feeder offsets, here 1 W, so a grant for gold woke nothing | 506,986 | Each change of an offset row under a claim wakes the queue |
| An order had left room for a minimum power. The maximum flow then changed, and the headroom did not | 610,988, 722,426 | That change wakes the queue of a watched row |
| The allowance for a holdback was computed from a share rounded to 0.1%. Of 8,006 W, 69 W opened instead of 100 | 706,126 | It is the exact inverse |
| In a ranked slot before the gate, a gold request of 42 W got a share below the 100 W that open a row, so bronze booked it | 635,225 | Ranked slots meet gold's claims too, if all fit |
| Gold claimed 4,001 W where a limit inside the slot let it book 1 W | 732,640 | Such a limit caps the claim |

## What remains

Of 31,000 seeds from 700,001 on, run on successive builds, four left an order waiting. Three of those are fixed above. Two broke the order of levels, and were not traced:
703,667, which passed after a change of the supply rounds, and 727,076. That is still 19 in 100,000 at the time of each run, against the target of 10.

| Seed | Cause |
|---|---|
| 700,052 | A feeder with a negative export capacity keeps a pledge that serves only a sibling's slack. The import row therefore stays gross, and a buy cannot use a sell's headroom. A later change of the supply rounds altered the seed, which now passes |
| 630,594 | A substation met its gold claim and reopened the row to bronze. A tick later the root recalled that headroom for a release elsewhere, and only gold's part was still unsold |

## Wrong guesses

- I expected one cause, a request that differs from what the matcher books. That was four of eighteen. The rest were the parent's order of demands, and missed passes.
- After the first fixes, 26,000 new seeds had 7 failures. After those, 36,500 further seeds had 8. The tail has many causes of one or two seeds each.
- The lowest priority for an unusable step first lost to a sibling without any demand, so the merged step was 0. That failed 16 of 28,500 seeds.
- I expected the fixes to delete code. One formula for the holdback replaced two, and the core still grew.
