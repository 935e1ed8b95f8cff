/**
 * The double-entry ledger.
 *
 * <p>Every premium also passes through the binding market's <b>unfunded premium</b>: a sale adds to it, and a
 * purchase, a charge or a removed seller's repayment subtracts. So does the loss or gain from returning the energy of
 * an unbought sale to the supply curve. The balance is the network rent's net cost of relief. It is negative if the
 * rent has gained: the price of that energy had moved in its favour, both an order and a removed seller have paid for
 * one sale, or the two sides were rounded apart. The refund of a curtailed buyer comes from the release margin, with
 * its premium.
 *
 * <p>A feeder's row gives the supplier the trades' whole energy value. The supply point moves the spread out of that
 * in a row of its own, once every feeder has received the next curve or closed the slot. A slot is final when all have
 * closed it. If a recovery loses a publication, a forecast or an earlier recovery of the supply point, the supplier
 * keeps the spread of the trades since then. Settlement is on schedules, not meter readings.
 */
package org.gridmarket.core.settlement;
