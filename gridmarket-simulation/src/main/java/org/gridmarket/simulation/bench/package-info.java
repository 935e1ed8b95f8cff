/**
 * The open-loop peak benchmark. {@link org.gridmarket.simulation.bench.BenchScenario} defines the grid, {@link
 * org.gridmarket.simulation.bench.Benchmark} drives a cluster and checks every answer, and {@link
 * org.gridmarket.simulation.bench.BenchReport} turns the measurements of one or more load machines into figures.
 *
 * <h2>Workload</h2>
 *
 * <table>
 *   <tr><th>Aspect <th>Setting
 *   <tr><td>Clients <td>Each is a Java client with its own aggregator token, connections and event feed. Devices get a
 *       client at random, whatever their feeder. Of 100 clients, the largest has 9.5% and the smallest 0.4%
 *   <tr><td>Grid <td>The {@code hot-spot} scenario from 18:00. From 12,000 devices up, one substation has 600 feeders
 *   <tr><td>Limits <td>The night's headroom is 80% of demand on every fourth feeder, 90% at every third substation,
 *       and 97% at each supply point
 *   <tr><td>Order book <td>Before timing starts, each device places an order that is due next morning. Half of the
 *       batteries sell until about 22:00 instead. A fifth of silver and bronze orders have a limit price
 *   <tr><td>Mix <td>15% places, 75% amendments of energy and deadline, 10% cancels. After about 160 commands per
 *       device, places and cancels are 12.5% each
 *   <tr><td>Arrivals <td>Poisson, whatever the answers. Devices have log-normal weights by feeder and by home
 * </table>
 *
 * <h2>Checks</h2>
 *
 * <ul>
 *   <li>Each decision belongs to the command sent.
 *   <li>Each client's feed has exactly the decisions of its answers, only its own devices, and each device's events
 *       once and in order.
 *   <li>Each fill lies inside its order's window, power, energy and limit price and its device's rating, on a quote at
 *       most 1 s old.
 *   <li>A cancel releases everything that it does not report as pending. Only feeders at or below a derated node are
 *       curtailed.
 *   <li>An ended order changes only by a relief premium: after a command that found it queued, once for a slot of its
 *       window, and at most twice {@code max_relief_rent} on its power.
 *   <li>The settlement equals the received fills for each feeder and slot, and each slot balances.
 *   <li>The final schedule stays within every node's rating and effective derating at every instant. With one load
 *       host, the rating of a node whose feeders share a shard is also checked after every commit.
 * </ul>
 *
 * <h2>Events</h2>
 *
 * <table>
 *   <tr><th>Option <th>Effect
 *   <tr><td>{@code --herd-seconds 10} <td>Prices from 02:00 rise by £150/MWh, and the rate rises tenfold. The extra
 *       commands move each order's window in turn across 02:00. A slot ends in the middle. {@code --herd-kind rate}
 *       only raises the rate
 *   <tr><td>{@code --wind-drop-seconds S} <td>The cheapest tranche loses 80% of its quantity
 *   <tr><td>{@code --storm-start-seconds S} <td>Over 10 s, a tenth of the feeders and substations are derated to 60%
 *   <tr><td>{@code --measurements} <td>From the warm-up on, one call every 10 s reports every node's scheduled flow
 *       with an error of up to 3%, so any feeder may be curtailed. The flows come from a listing of the markets every
 *       40 s
 *   <tr><td>{@code --slot-boundary-seconds S} <td>A slot ends at this offset, two minutes after the next one's gate
 * </table>
 */
package org.gridmarket.simulation.bench;
