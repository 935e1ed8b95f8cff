# The range of money

## Problem

One trade's amount fits in 64 bits: at most 25 MWh at a million pounds per MWh. Nothing limits their number. About 1,850 round
trips that buy at the highest price and release at the lowest wrapped a slot's account. The audit could not see it, because its
own sums wrapped alike. Sums over feeders and cumulative totals saturated at 92 billion pounds.

## Options

| Option | Verdict |
|---|---|
| Lower the limits of price and power | It only raises the number of trades needed |
| Throw on overflow | Every replica would stop at the same entry |
| Stop sales in a slot near the limit | Releases of the outstanding fills can still overflow, and so can an ancestor's sum over feeders |
| Saturate | Visible, but the money is still wrong |
| Count the wraps | Chosen |

A posting adds to a long as before, and tests for a wrap. Only a slot that has wrapped stores carries. `Money` holds big
integers, and gRPC carries them as decimal strings. A summary has the high and low 32 bits of each total in separate fields, so
parents add them with no check. The two extra branches on the order path were not timed.

`SettlementTest` drives one account past 2⁶⁴ and compares the settled row, the query, the root's total and the audit.
The statistics of `simulate` still use 64 bits, and stop with an error beyond them.
