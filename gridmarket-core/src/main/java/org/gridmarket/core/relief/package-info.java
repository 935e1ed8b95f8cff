/**
 * Trades between queued orders and opposite offers behind one binding limit.
 *
 * <ul>
 *   <li>The cheapest offers sell first, and only the excess. Offers within £5/MWh trade together, at the dearest of
 *       them.
 *   <li>The highest rank buys first, and only what the uncongested slots of its window cannot deliver. An order that
 *       the unsold headroom can serve buys none.
 *   <li>Both windows must cover the rest of the slot. If minimum powers do not match, each side's 32 best and 32
 *       largest orders are searched for equal totals.
 *   <li>Above a feeder, a sale must fit the opposite headroom without its purchase.
 * </ul>
 *
 * <p>Both sides commit to the same power, and then the seller fills first. A commitment counts as booked for its
 * order, and delays no command.
 *
 * <table>
 *   <tr><th>Between a commitment and its trade <th>Who pays the premium
 *   <tr><td>The buyer amends or cancels, and no other order buys the relief <td>That buyer
 *   <tr><td>A seller does, which leaves other feeders' sales below a buyer's minimum power <td>That seller
 *   <tr><td>Seconds of the slot pass <td>The buyer, up to its limit price and {@code max_relief_rent}
 *   <tr><td>The purchase is prevented <td>The binding market's rent account. A seller that is removed later repays it
 *       there
 * </table>
 *
 * <p>Whoever pays for unbought energy also pays the loss from reversing it on the shard's supply curve.
 *
 * <p>A buyer's limit price bounds its premium, but not the loss on the energy. A seller's limit price bounds neither. The decision of
 * the change states the most that either can cost, and the rent account bears any excess after a new publication.
 */
package org.gridmarket.core.relief;
