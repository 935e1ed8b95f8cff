/**
 * The energy price.
 *
 * <p>The feeders of one tree on one shard commit together, so they trade on one {@link org.gridmarket.core.supply.SupplyPosition}: the
 * root's supply curve, scaled to the sum of their <i>shares</i>, at the sum of their <i>loads</i>. The shares of a tree sum to one, its
 * loads sum to its net import, and the cost is convex. So the shards together never charge less than the merit-order cost.
 *
 * <p>They charge exactly that cost while all their loads lie in one tranche. <i>Rounds</i> keep them there, and no trade waits for one:
 *
 * <ol>
 *   <li>The root announces the last reported net import, the <i>level</i>.
 *   <li>Each feeder offers its part of the transfer that would bring its shard to the level. Until the result arrives, the shard
 *       trades at the worse of its prices with and without the offers, so any result is safe, and so is none. Near an edge, a busy shard
 *       keeps the imbalance that its own trades are likely to reverse.
 *   <li>Each parent commits equal amounts in both directions, among the children that have answered.
 * </ol>
 *
 * <p>A round is <i>quiet</i> if the tree is connected and only a few devices have traded. Only the feeders that have traded offer
 * load. The other shards take it at no more than the mean price from the last level to the new one, so a feeder can value what its shard saves.
 * It pays that to its {@linkplain org.gridmarket.core.supply.RebateClaim claims}, which never takes the shard below the cost of its load.
 * For an order that its limit price has stopped, the level also includes the <i>requested</i> energy, and the shard offers that much more.
 *
 * <p>A new feeder lowers the others' <i>targets</i>. In a <i>share round</i>, each of them takes its excess share out of its position, with
 * the same part of the position's load, and the parents pass both on. Neither that division nor the merge at the receiver raises the cost.
 *
 * <p>A feeder pays the supplier what its devices pay, less their rebates. When a curve has been replaced or a slot has closed at every feeder, the root
 * moves the excess over the merit-order cost to the supply spread.
 */
package org.gridmarket.core.supply;
