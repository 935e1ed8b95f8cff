# Recording why an order waits

## Problem

A wait for headroom earns rank and marks slots as short, so a wrong guess about a wait moves energy and money. [Seven bugs](bugs/bug-waits-are-guessed.md) came from such guesses.

## Options

The rejected options were reasoned about, not built.

| Option | Result |
|---|---|
| Test the headroom when the wait is accrued | A pass over the queue runs just after the row reopens, so each real wait would look voluntary |
| Only the matcher stores a reason | It never visits an order whose row is closed or too dear, so the reason would outlive a slot, a price or a publication |
| Store the reason, but read the power at the accrual | A sibling that held the rating and is then cancelled would give the order a denial on an idle feeder |
| **Store the reason and the power after each transaction and at each review** | Chosen. The matcher adds only what the row cannot show: that the order waits for a cheaper slot |

A row with room for all of the order's power never denies it. A price or a sibling that changes without a transaction of the order is seen at the next review, within five minutes.
The last two minutes of a slot are still accrued at the review before its end, because all markets close a slot at once. A longer gate used to accrue the whole slot at its start.

The first version rounded each interval's energy on its own scale, and differed from `ReferencePolicy` by single Wh. It now rounds totals from the start of the slot.

## Costs

An order's row grows from 84 to 100 bytes.

`tools/evaluate_allocation.py` ran seven cases with the seeds 88201 and 88202. The share of the optimum changed by −0.1 to +0.1 point, and no level's energy by more than 0.2.
The worst 1% of homes changed by −2.1 to +0.5 points. That baseline lacked some changes of curtailment, so the case with the largest loss, `shortage-50`, ran again against the direct parent:

| Worst 1% of bronze homes, % of the feeder's mean | 88201 | 88202 | 88203 | 88204 | 88205 | 88206 |
|---|---|---|---|---|---|---|
| Before | 84.7 | 82.7 | 82.6 | 79.8 | 70.5 | 79.5 |
| After | 84.3 | 82.5 | 88.2 | 81.5 | 71.8 | 85.6 |

Silver lost at most 1.2 points there, and gold 0.3.

`CellBenchmark` ran with 200,000 devices and 3,000 commands a second for each of three shards, old and new at the same time on a busy machine. Its noise exceeds any difference:

| Engine time, ms per second | Before | After | Ratio of medians |
|---|---|---|---|
| 30 s, after 15 s of warm-up | 64.0, 62.7, 57.6 | 58.2, 74.9, 66.9 | 1.07 |
| 220 s across a gate and a slot's end | 62.7, 62.3, 65.5 | 61.1, 61.9, 69.4 | 0.99 |
| 80 s, after 40 s, with the fixes of split orders and of limits inside a slot | 71.5, 60.8, 55.3, 61.0 | 65.4, 56.6, 56.9, 54.3 | 0.93 |

## Open

A feeder cannot tell a sold-out supply from its supply point's limit, so such an expiry is `no_headroom`. `WaitReasonTest.soldOutSupplyIsTheCause` shows it.
