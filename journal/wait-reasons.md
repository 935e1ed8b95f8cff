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
