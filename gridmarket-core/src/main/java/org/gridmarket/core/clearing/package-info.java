/**
 * The market of a node with children: it sums their curves and divides its allowance between them.
 *
 * <ul>
 *   <li>Scarce headroom goes to the <b>claims</b> of gold and then silver: what their queued orders could book now,
 *       each with at least its minimum power. While a claim is unmet, lower levels below that parent book only what
 *       their own feeder offsets. An order whose minimum exceeds the unsold headroom claims nothing, and ranks last.
 *       Freed headroom that completes such a gold minimum is kept for it.
 *   <li><b>Bookable</b> demand, which can trade as soon as it has headroom, precedes <b>demoted</b> demand: oversized
 *       orders, and those that yield a part slot. If all bookable demand fits, its minimum powers and its holdback
 *       come next.
 *   <li>A share below the least minimum power in a child's queue goes to the best ranks that can use it.
 *   <li>While a gold or silver order waits only for a grant or for holdback to reach its minimum power, the lower
 *       levels of its feeder cannot book that slot. From the gate on, only a grant that is under way counts.
 *   <li>A timeout frees nothing. A child whose summary is over 1.5 s old gets no new grant, except for relief that it
 *       has committed to, and keeps what it has.
 *   <li>A cut-off market trades on with its allowance and the supply curve that it has. Its quotes show the boundary's
 *       age.
 *   <li>A parent grants nothing until every child has reported its base load.
 * </ul>
 *
 * <p>A parent rebalances a slot at once if demand is unmet beside free headroom or the gate is near, and otherwise
 * within 40 s. Above 1,500 children it is slower: with 9,000, an idle child counts as cut off after 6.5 s. Every five
 * minutes, a <b>review</b> moves the gate and the holdback.
 */
package org.gridmarket.core.clearing;
