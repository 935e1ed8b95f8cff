/**
 * The market of a feeder: commands, matching, the queue, releases and curtailment. Start at {@code Feeder}.
 *
 * <ul>
 *   <li>A fill over part of a slot frees headroom in the other direction only if it covers the rest of the slot. It
 *       adjoins the order's next fill, unless its slot is running or nearly full.
 *   <li>An amendment's new limit price releases the energy that traded beyond it. A fill that would fall below the
 *       minimum power is shortened.
 *   <li>Trades wait while the current quote is over 1 s old. An order that names a quote, with a fixed power above 3.6
 *       kW, needs an energy that whole seconds give.
 *   <li>An order chooses among the slots in which its feeder holds headroom now, although cheaper headroom may be in
 *       flight. On several shards, a limit order gets its shard's share of the rest of a tranche after each supply
 *       round, down to 1 Wh.
 *   <li>A pending release precedes every queued order. Opposite orders and releases on one feeder execute together.
 *   <li>A fill that is offset on its own feeder is curtailed at its level as far as that feeder can get opposite
 *       headroom. While a lower level's curtailment waits for headroom, a part-slot fill is curtailed in its place
 *       only if a limit or an unreachable market withholds that headroom.
 *   <li>A feeder's own limit curtails only the fills that overlap it, and they keep their power and price outside its
 *       period.
 * </ul>
 */
package org.gridmarket.core.book;
