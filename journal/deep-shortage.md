# Fairness in a deep shortage

## Problem

After [the work on the worst homes](worst-homes.md), bronze homes on small and large feeders differed by up to 4.8 points at a 50%
shortage, and early and late ones by 2.4. The worst 1% got 83% to 88% of their feeder's mean.

Figures are means over tuning seeds 530 to 532, as silver / bronze. Runs of near-identical rules differ by about 0.5 point. Seed 532
has a tiny feeder that gold often fills, and lowers every silver figure at 50%.

## What an online rule can reach

A throwaway model replayed the scenarios' final order terms slot by slot, with exact nested limits, no advance share and no messages.
Nine fortnights took a second instead of 47. With the old rules it gave 81.8 / 85.1 for the worst 1% at 50%, against the market's
78.6 / 82.5, and the same gap of 3 points between feeders. About 50 variants showed where to look:

| Model at 50%, each row on top of the one before | Worst 1%, of the mean | Of the median | Small against large |
|---|---|---|---|
| The old rules | 81.8 / 85.1 | 81.5 / 88.9 | 0.2 / 3.0 |
| Cancelled orders leave no history | 86.5 / 87.2 | 86.7 / 90.5 | 0.1 / 3.0 |
| Steps of a tenth of a slot | 88.5 / 85.6 | 88.6 / 92.5 | 0.2 / 3.1 |
| Bronze expects its level's pace | 89.5 / 90.1 | 89.9 / 97.4 | 0.2 / 2.9 |
| Bronze is amplified around the substation's mean | 88.2 / 91.4 | 88.4 / 96.7 | 0.1 / 1.0 |
| Gold books the edges of the night | 94.4 / 92.1 | 94.9 / 97.2 | 0.1 / 0.9 |
| No amplification, a silver weight of 2 | 95.1 / 92.0 | 95.4 / 96.3 | 0.1 / 0.6 |
| Silver and bronze are one level, and a home's devices rank together | 94.6 / 95.3 | 95.1 / 96.5 | 0.1 / 0.3 |

The wrong guess, for a long time, was that the rank was at fault. The largest cause was where *gold* booked. In a deep shortage every
slot had a scarcity of 100%, so price decided, and gold took the middle of the night. That is all that a late arriver can use.

## Each change alone, in the market

| Change | Worst 1%: 5% | 20% | 50% | At 50%: early minus late | Small minus large, bronze |
|---|---|---|---|---|---|
| None | 96.0 / 96.4 | 95.3 / 94.7 | 78.6 / 82.5 | 2.1 / 2.5 | −3.3 |
| A: a silver weight of 2 replaces bronze's amplification and pace | 97.5 / 95.5 | 96.3 / 93.2 | 83.1 / 75.9 | 1.2 / 2.5 | −0.6 |
| B: A, and bronze gets 80% of silver's share | 97.4 / 95.4 | 95.5 / 93.6 | 81.4 / 82.1 | 1.4 / 1.8 | −0.4 |
| C: expected rent follows contention | 96.6 / 97.0 | 96.1 / 94.2 | 86.6 / 82.2 | 1.1 / 2.3 | −3.3 |
| D: cancelled orders leave no history | 96.0 / 97.1 | 95.8 / 95.4 | 84.8 / 83.9 | 2.3 / 2.8 | −3.4 |
| E: up to four steps per slot | 96.1 / 96.1 | 95.7 / 94.2 | 81.0 / 81.1 | 2.0 / 2.8 | −3.7 |
| B to E, with D restricted as below | 97.3 / 97.1 | 96.9 / 96.3 | 90.3 / 90.4 | 1.3 / 1.6 | −0.5 |
| **The same, with 85%** | 97.2 / 97.0 | 96.7 / 96.4 | 89.9 / 91.1 | 1.3 / 1.5 | −0.5 |

The amplification caused the gap between feeders: a feeder whose bronze mean was worse ranked its homes lower, which made the mean worse.
B needs no mean, so the long-term totals went too. Over twelve seeds, bronze's largest early/late gap was 2.1 at 80%, 2.0 at 85% and
1.9 at 90%, where silver's reached 2.0.

What they cost:

- **B moves the levels closer.** Silver and bronze are served 93 / 87, 78 / 67 and 42 / 36, where they had 94 / 84, 83 / 59 and 48 / 24.
  Part of bronze's gain is only that its mean is larger. Both settings are parameters.
- **C makes gold pay the same as the others**: £37/MWh instead of £25 at 20%. It adds 0.1 point of the optimum, and nothing for sells.
- **E makes 43% more fills at 50%**, still a quarter fewer than a 5% shortage has. It gains little alone. Taking it out of the
  combination loses 1.2 / 1.5 points (six seeds).

`EngineBenchmark 300000 7 10000:30 50000:15 50000:40`, old and new sharing each of three busy cores, gave 4.58, 3.99 and 4.76 µs per command
before and 4.60, 3.97 and 4.71 after. With the withdrawal rule forced on, it gave 4.69, 4.16 and 4.86 against 4.82, 4.14 and 4.88. That
benchmark has no history, so it takes no steps and stores no exemption. Contention adds about 170 bytes per feeder, and an exemption
12 bytes plus its map's slack until the cancelled deadline.

## Exempting cancels safely

D had been rejected twice, because a home could cancel to erase a good night, or cancel and order the rest. So the exemption
needs an early cancel of an order that still lacks energy, and a second order in the window revokes it. Six seeds at 50%:

| The order must lack | Worst 1% | On feeders that do not bind |
|---|---|---|
| Its level's shortfall | 91.8 / 89.3 | 94.9 / 93.3 |
| **That, or a third if less** | 92.6 / 90.9 | 95.8 / 95.0 |
| Anything | 92.6 / 91.6 | 96.6 / 95.6 |

With the last, a home could order 1% more than it takes and never fill its bucket of [unearned energy](withdrawn-demand.md).

Writing strategies against this rule found a hole in the older one. Ordering 50% more, extending the deadline once the need was delivered
and then cancelling gave 141 kWh against a truthful 111, because the cancel looked early. An order now keeps the highest share of its window
that had elapsed, and that strategy gets 112.

## What failed

| Option | Result |
|---|---|
| A weight of 4 with the bronze minimum | Bronze's worst 1% at a 5% shortage was 94.0 to 95.4, against 97.2 with a weight of 2 |
| Only the minimum, with no weight (model) | Silver is served nearly in full first, and bronze's worst 1% at 5% falls to 90 |
| Report each step's rank in the curves | 93.0 / 91.3 against 93.1 / 91.6 |
| An expected rent of £1,000/MWh | The same fairness, and gold pays 12% more |
| Rank a home's devices together | +0.5 at 20%, and −1 for bronze at 5% and 50% |
| Twice as many steps | +0.7 at 20%, nothing at 50%, and half as many fills again |
| An integral term on a home's distance from the mean (model) | +0.3 at best, for another column per home |
| No advance share for silver on a first day with high pressure | Gold's worst 1% rises from 97.5 to 99.1, but a first day's firm share falls from 54% to 28% |

Two older rules were tried for deletion and stay. Without holdback, gold's worst 1% at 50% falls from 97.6 to 90.3. Without the limit
of half of full power on the expected pace, silver's at 5% falls from 97.2 to 96.4.

## What remains

The worst homes at 50% are now of two kinds.

- **Ordinary homes beside an afternoon arriver.** On one feeder, nine bronze homes got 14.4% to 15.3% and the tenth, which plugs in at
  14:44, got 35.6%. All nine are then at 85% to 90% of the mean. Only leaving afternoon headroom idle would change that, and it
  would give none of them more.
- **Late arrivers on a tiny feeder that gold fills on most nights.** Hindsight can compensate them on the other nights. An online rule
  does not know which nights those will be.

`studies/allocation_bounds.py` gives a hindsight bound of 96.6 to 98.3 for silver, and of 97.3, 90.4, 96.9 and 86.3 for bronze on seeds 530,
531, 532 and 535. It keeps each level's energy per feeder and slot.

## Fresh seeds

Means over seeds 911 to 913. "After" is commit `0664e91`, which also has later changes to part slots and the cold start.

| | Before | After |
|---|---|---|
| Worst 1% at 5% | 96.6 / 92.2 | 97.5 / 96.2 |
| At 20% | 95.7 / 94.9 | 97.4 / 96.9 |
| At 50% | 83.5 / 84.4 | 93.9 / 91.7 |
| With 600 feeders | 93.9 / 93.4 | 95.5 / 94.1 |
| Largest gap between early and late | 1.7 / 3.6 | 1.6 / 2.3 |
| Largest gap between small and large feeders that do not bind | 0.3 / 1.9 | 0.4 / 0.5 |

Tuning for 600 feeders used three cuts of 120 from one seed, which gave bronze 95.5. That was too small a sample: the full case still
misses, and its worst bronze homes have not been traced.
