/**
 * Who gets scarce headroom, and when. Start at {@code AllocationPolicy}.
 *
 * <h2>Who is served first</h2>
 *
 * <ol>
 *   <li><b>Shortfall.</b> A home's shortfall is the unserved share of its demand, forgetting 1% a day. Energy is
 *       unserved only if the order waited for headroom, could have taken it, accepted the price and was not cancelled. A new
 *       home starts at its <b>level mean</b>: the shortfall of its service level on its feeder, forgetting 25% a day.
 *   <li><b>Projection.</b> The rank uses the shortfall that the home would have if the order got only an even pace
 *       from the rest of its window, and at most 35% of full power. It therefore falls as the order fills, and rises
 *       toward the deadline.
 *   <li><b>Rank.</b> The queue is served by {@code weight × (0.01 + unserved ÷ served)}. Silver's weight is 2 and
 *       bronze's 1. Gold precedes both. An order leaves room for the next one of its level, if the headroom that it
 *       would leave is below every waiting minimum power.
 *   <li><b>Split orders.</b> A device's orders with overlapping windows are ranked as one. Together they are denied no
 *       more than its rating, and share that denial. An order placed inside the window of a cancelled one continues
 *       it, as an amendment would.
 * </ol>
 *
 * <h2>What may be booked before the gate</h2>
 *
 * <ol start="5">
 *   <li><b>Holdback.</b> Four hours or more ahead, gold, silver and bronze may book 85%, 70% and 55% of the headroom.
 *       The rest opens linearly up to the gate. What stays closed is at least the order's own minimum power, so that
 *       another order can start on it. If no slot of its window is short or congested above its feeder, an order waits
 *       for held-back headroom instead of booking a dearer slot. It does so only while that headroom, and also its
 *       dearer slots, could each take the feeder's whole queue.
 *   <li><b>Short slots.</b> A slot of the day is short if orders waited in it, and an order whose window covered it
 *       then expired unserved. Its <b>scarcity</b> is the share of devices that waited, relative to the day's worst
 *       slot. The share falls by 25% a day.
 *   <li><b>Advance share.</b> In short slots, an order may book only {@code 1 − 12 × (2 × level mean − shortfall)} of
 *       its energy. Gold and silver may always book {@code 0.5 − 2 × level mean}. The share is rounded up
 *       to one slot at the minimum power, once for all orders of a device and level.
 *   <li><b>Shadow price.</b> An order compares slots by {@code price + £200/MWh × scarcity}, and pays only the price.
 *       It may therefore take a more expensive slot that few others can use, within its limit price.
 *   <li><b>Part slots.</b> An order yields a short or congested slot that its window covers only in part. If it ends
 *       early, it competes from five minutes before the gate. If it starts late, it gets what the others leave at the
 *       gate. With under 36 s left, it follows the other orders of its level.
 *   <li><b>Cold start.</b> A feeder without history estimates demand from its devices' kinds and ratings, scaled up if
 *       live orders are larger. If that exceeds 35% of a day's headroom there or at an ancestor, every slot is short.
 *       Silver's and bronze's advance share falls by 12 times the excess, and the shadow price falls to zero over the
 *       12 hours before an order's deadline. This ends a day after finished orders reach half of the devices' typical
 *       day, each counting for at most its own device's. It begins again if enrolment doubles.
 * </ol>
 *
 * <h2>Against inflated orders</h2>
 *
 * <ol start="11">
 *   <li><b>Demand cap.</b> A home's demand ratio is its orders inside the horizon plus its past demand, forgetting 25%
 *       a day, divided by its typical day. A feeder with {@code n} ≥ 8 active homes, sampled up to 128, caps it at
 *       {@code max(2, P90 + (4 + 128 ÷ n) × (P90 − median))}. Demand above the cap earns no rank, shortfall or advance
 *       share. It can take headroom that nobody else needs.
 *   <li><b>Withdrawal penalty.</b> An order's claim is its filled energy plus the rest, up to four times what its
 *       terms still allow. Lowering the claim makes {@code filled² ÷ new claim − filled² ÷ old claim} unearned,
 *       weighted up to 3 near the deadline. A home may hold one typical day of that, and each finished order clears
 *       10% of its own demand. Four times any excess is taken off the home's unserved energy, and proportionally less
 *       at a level mean under 20%.
 * </ol>
 */
package org.gridmarket.core.policy;
