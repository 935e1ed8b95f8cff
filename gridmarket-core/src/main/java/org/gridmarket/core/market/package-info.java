/**
 * A market, and a shard of markets as one state machine. Start at {@code MarketShard}.
 *
 * <p>A market has two halves. Its {@code AllowanceState} says what it may do, from its parent's signals and its own limits.
 * Its {@code Allocator} hands that on: {@code Feeder} to orders, {@code Clearing} to children. A feeder's order book
 * asks an {@code AllocationPolicy}, which has its own versioned state, for ranks and advance limits.
 *
 * <p>A {@code Link} mirrors one table each way between a parent and a child. Each message holds every row that is not
 * yet acknowledged, so messages can be lost, repeated or reordered. The supply curves are equal in a whole tree, so
 * they pass down as one shared array. The feeders of a shard trade on one {@code SupplyPosition}, which is the sum of
 * their own state and so is in no snapshot.
 *
 * <p>{@code Escrow} grants only headroom that no child can hold. {@code Pledges} keeps netting on one side of each
 * slot, so no two markets ever need to commit together. After a recovery, {@code Escrow} counts each child's
 * committed flow against the capacity, and any excess is a derating.
 *
 * <p>Markets have no thread, clock, socket or disk, and use integers only. Devices, orders and fills are rows of flat
 * arrays that belong to their feeder, so a snapshot or a move is a memory copy. A command mostly waits for memory, so
 * {@code CommandPrefetcher} loads the state of 12 commands together. {@code PriceRound} and {@code ScanTimer} spread
 * the other work over ticks and the time between them. Under load, {@code TickPace} limits a feeder to one routine
 * visit a second.
 *
 * <p>A shard with at least 100 feeders is <b>under load</b> from 800 commands a second. It then defers routine work in
 * favour of commands:
 *
 * <table>
 *   <tr><th>Work <th>Under load
 *   <tr><td>Quotes, grants, and the recalls and curtailments of a changed limit <td>In every tick interval, as on a
 *       quiet shard
 *   <tr><td>A recall for a queued order that lacks over a tenth of its feeder's allowance <td>The same, up to 8,000
 *       commands a second
 *   <tr><td>A feeder's other signals and summaries, and a parent's rebalancing of a slot <td>Once a second
 *   <tr><td>Rebalancing a slot whose demand has only drifted <td>Within 150 s
 *   <tr><td>A relief round after one without a trade <td>After 4 s
 * </table>
 */
package org.gridmarket.core.market;
