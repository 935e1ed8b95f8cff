# Withdrawn demand

## Problem

`StrategyTest` had only identical homes, where the [demand cap](demand-cap.md) stops all inflation. Among varied homes, a home
could order double and withdraw the rest once its need was delivered. It got 147 kWh in 14 nights, against 112 for a truthful
home. A cancel, a lower energy, an earlier deadline, a power of 1 W, a limit price of zero and a second order all worked.

Truthful homes also withdraw: the scenarios cancel 7% of orders and amend each about three times. A penalty on every withdrawal
would put them in the worst 1%, so the rule must react to frequency.

## Design

The unearned energy is `filled × withdrawn ÷ claim`. Written as a difference of `filled² ÷ claim`, it sums to zero over any
amendments that restore the claim, and needs no state per order. It fills a leaky bucket of 4 bytes per home. Inflating by a
factor `k` breaks even at a penalty of `k` times the overflow, so the penalty is four.

Energy is in kWh for silver / bronze; a truthful home gets 111 / 113. The last column counts penalized homes in nine fortnights
of about 1,500 truthful homes each.

| Rule | Double, then cancel | 1.5 times, then cancel | Truthful homes penalized |
|---|---|---|---|
| None | 147 / 140 | 142 / 134 | 0 |
| The claim is what the order can still take | 94 / 94 | 141 / 130 | Not counted |
| Up to four times that | 86 / 86 | 141 / 118 | 2 |
| The same, with a bucket of 0.6 days and a leak of 2% | Not run | Not run | 36; silver's worst 1% lost 1 to 2 points |
| **Four times, and late withdrawals weigh up to 3** | 85 / 68 | 112 / 68 | 1 |

The wrong guess was that a factor of 1.5 gained only as a larger need does. A trace showed cancels on 6 or 7 nights of 14, all
in the last three slots, where little was left to withdraw.

The weight suits the scenarios, whose cancels all come in the first half of a window. A fleet that often cancels just before its
deadlines would be penalized more, and has not been measured.

## Cost

`EngineBenchmark 300000 7 10000:30 50000:15 50000:40`, three times, with all builds sharing one core of a busy machine at the same
time. Two copies of the old build differed by up to 0.06 µs. The last row forces the path that needs a history of shortage.

| Build | Added µs per command |
|---|---|
| The claim computed for every command | 0.10 to 0.14 |
| Only for an order with filled energy whose level has a shortfall | −0.05 to 0.07 |
| The same, as if every level had a shortfall | 0.15 to 0.23, about 5% |

## What remains

A home that orders 30% more and takes whatever it gets receives its whole need, with no withdrawal. Its commands are those of a
home with a larger need, so no rule can tell them apart. A home can also withdraw rarely enough to stay inside the bucket.
