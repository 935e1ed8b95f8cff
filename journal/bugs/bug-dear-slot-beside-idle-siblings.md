# An order booked a dear slot on an idle network

**Found by** an independent test of the market rules. The only order below a substation with 20 feeders paid £5.35 instead of £1.10. A new feeder's first order had the same known problem.

**Cause.** An order waited only for the held-back part of its feeder's own allowance. It booked dear slots at once, so the parent never saw demand for the cheap ones.

**Fix.** `HoldbackWait` counts the headroom that the feeder can reach by a grant in the cheap slots. A feeder that is cut off reaches only its allowance.

That sufficed for gold and silver, which claim their full power. A bronze order requests only its mean power, and had 10.8 of 22 kWh after 10 s. A waiting order without a claim now adds its power
to the lowest point of the curve, which moves idle allowance and cannot make an ancestor bind.

The first fix also counted grants in the dearer slots that must cover the queue. An independent test found two regressions. With silent siblings, an order let its own allowance pass, and got 17.6 of 22 kWh.
Bronze orders of a fixed power waited too long, and paid £26.40 instead of £15.40. An order therefore waits only for as much as its feeder's own allowance can still take.

With 40 or 100 feeders that allowance was too small, and the only order paid up to £1.87 instead of £0.44. For 4 s after its command, a feeder's only queued order now counts on grants in the dearer slots too.
That is enough for the grants of an idle tree, and too short to let an allowance pass. `orderWithAVerySmallAllowanceGetsTheCheapSlots` failed in five of six cases without it.

**Test.** `GrantWaitTest`. Its case with silent siblings at first passed without the second fix, because each call of `isolateMarket` replaced the last, so only one sibling was silent. With all 19, the order gets 10.2 of 22 kWh without it.

**Cost.** Such an order is `partial` in its decision, and fills after the grant.
