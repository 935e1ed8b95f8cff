/**
 * The depth of the energy price.
 *
 * <p>Each feeder trades on its <i>slice</i>: the root's supply curve, scaled to the feeder's share. Its position on the slice
 * is its <i>load</i>. The shares sum to at most one, the loads sum to the tree's net import, and the cost is convex. So the
 * feeders together never charge less than the merit-order cost, whichever messages are lost.
 *
 * <p>They charge exactly that cost while all loads lie in the same tranche. <i>Balancing rounds</i> keep them there, by moving
 * load between slices in a two-phase commit:
 *
 * <ol>
 *   <li>A feeder that has halved or doubled its distance to a tranche edge requests a round.
 *   <li>The root announces its load, the <i>level</i>.
 *   <li>Each feeder prepares the transfer that would bring it to its share of the level. Until it learns the result, it
 *       trades at the worse of its prices with and without that transfer, so every result is safe.
 *   <li>Each parent commits equal amounts in both directions, among the children that have prepared.
 * </ol>
 *
 * <p>A trade that needs more than its slice has reports a <i>demand</i>, and the root announces their sum with the level. The round then
 * moves each tranche edge by itself, and gives the depth before it to the demands first. The <i>offsets</i> by which the slices' edges differ
 * from their shares sum to zero for each edge, so the bound holds, and one round can bring one feeder all the depth of several tranches.
 *
 * <p>A new curve or share can put the loads into different tranches without any trade. The slot is then <i>suspended</i>: fills
 * and releases wait while one round measures the exact level, and resume when the next round opens with it.
 *
 * <p>That round is a <i>repairing</i> one: it serves no demand for depth, so that all transfers can be committed. One also follows
 * relief, which moves two loads apart at one price, and any repairing round that may have left a load beyond the tranche.
 *
 * <p>The supplier is paid on the root's whole curve, not on the slices. The difference is the supply spread. Each round corrects
 * the payment for what the feeders have traded at the same time, and the root does so once more when a curve has been replaced or
 * the slot has closed, as soon as every feeder has reported that.
 */
package org.gridmarket.core.supply;
