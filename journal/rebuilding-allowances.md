# Rebuilding allowances from committed flows

## Problem

After a restore or a forced recovery, a market can hold fills whose allowance it had released. In 0.2.0 it hid them from its parent and curtailed down to its own allowance.
Two feeders that had lost opposite cancels then broke a limit, because each cut without the other. A substation that had lost its allowance could reconcile for ever, and
the root showed no excess. Exceptions for deadlocks and for capped floors had grown around that.

## Options

| Option | Verdict |
|---|---|
| The parent grants the committed flow, whatever its limit, and curtails by level | A sibling loses an acknowledged fill to one that its owner had cancelled. Grants would also need a path around `Escrow`'s check |
| Rebuild the whole tree in one round | One cut-off feeder would stop every recovery |
| The child reports the flow as its floor | Chosen. It needs no new message |

A floor above an allowance already means a request. The parent counts it against its capacity, so the excess shows and no change is confirmed. It grants what is unsold, and
asks its own parent for more. If the flow does not fit, the child without an allowance is cut first. A lost sell leaves a broken pledge, which is owed, so the fills that relied on it go.
A new link has totals of zero, so the same path can reserve the flow of a feeder under another parent.

The two ends still exchange their granted and released totals first. Without them, a parent would not know what a healthy child is still selling.

Until that exchange a parent confirms no change. It once did, from its rolled-back totals, and showed a 2 kW limit as effective above 9 kW of fills
(seed 502,775 of the mixed simulation).

A recovered child had the same effect on every ancestor: its first updates have no rows, so a 2 kW limit became effective above 10 kW of its fills. A summary now says whether
a market below is still synchronizing, and no ancestor confirms a change until it has reported. Skipping the whole check, as the first fix did, would also have stopped the curtailment of healthy
siblings, so only the confirmation waits. The existing excess flag could not serve, because it also stays set while an unrelated market curtails. The price is that a recovered parent with an unreachable child
keeps its ancestors' changes pending. Before first contact no parent can know of the recovery, and `RecoveryHoldTest` checks what it does afterwards.

## Waiting for the siblings

A cut of recovered fills is safe only if no sibling relies on them, and a sibling may have lost entries too. The parent therefore orders it once every child has answered a signal
sent after the report. Link freshness was not enough, since a feeder counts as fresh for 1.5 s after it is cut off. The price is that the excess stays, and is shown, while a sibling
is unreachable. A parent waits for its own children only, so a cut-off cousin that has also lost entries is not covered.

## Wrong guess

Two markets of one shard lose the same entries, so their link skipped the exchange. A move can make a link local while it is still synchronizing, and a second
recovery then dropped its rows for good (seed 644 of the mixed simulation). Every link now synchronizes, which also removed the separate path for reinstated markets.

## Pledges on both sides

A recovering parent cannot tell a pledge that was in flight from one that siblings already rely on, so it keeps both. A recovery can therefore leave a slot
[two-sided](one-sided-netting.md#slots-that-were-stored-with-pledges-on-both-sides), even if it lost nothing. In 1 of 12,000 seeds of the mixed simulation (104,511), outages then stayed
pending. Returning such a pledge wherever that fits the limit would make this rarer, and was not tried.

The cause was that it kept every pledge until the recovery had finished, and never chose a side again. `PledgeRebuild` now keeps them only until the totals are
exchanged, and then returns all pledges of a row that fits without them. If only the parent lost entries, one row always fits: the one that was gross when the entries were lost. Its
allowances summed to at most the capacity, or to what was out before a pending derating, and the parent retains the greater of those from the start of the recovery. The present
capacity is tried first for both rows, because the lost entries may have confirmed that derating. If they had, the gross row fits it.

In 3,000 mixed seeds with sells and recoveries always on, one slot had pledges in both rows after the exchange, and needed no curtailment. No derating stayed pending.

**Wrong guess.** Seed 211,880 was taken for the same bug, but its slot was one-sided. A recovery requests a check of the capacity, and curtailment is not due until that check
ends. A parent with a negative capacity evaluated a row in between, and answered a request for 1 W with a plain target. The check found no excess, so nothing evaluated the
row again, and it never drained. A row whose floors exceed the capacity now stays scheduled while curtailment is not yet due.

## Tests

`RecoveryTest` rolls shards back at random, and has the two cases above. Both were expected failures. One-sided netting alone fixed the substation's.
