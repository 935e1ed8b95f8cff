/**
 * Market time: its definition, and how the nodes agree on it without trusting any one wall clock.
 *
 * <table>
 *   <tr><th>Clock <th>Source <th>Use
 *   <tr><td>Market time, real <td>The median of the wall clocks of the node's cell, with one vote for each site <td>Opens and closes
 *       slots
 *   <tr><td>Market time, simulated <td>{@code --clock-start}, plus {@code --clock-speed} times monotonic time, moved
 *       up to any peer that is ahead <td>The same
 *   <tr><td>Monotonic time <td>The leader's machine, plus up to 2 s for each forward step of its wall clock or of a peer's monotonic clock, which may
 *       be a suspension <td>Ages quotes and summaries
 * </table>
 *
 * <ul>
 *   <li>Market time never goes back. One wrong clock or site in each cell does not move it, whether it jumps or is wrong from the
 *       start. While only two votes are reachable and they differ by over 500 ms, market time advances with monotonic
 *       time.
 *   <li>A node stamps no entry until a peer has confirmed its clock. A node that is the only member of a shard, as
 *       after a forced recovery, uses its own clock if no peer has responded for 5 s.
 *   <li>A simulated clock stays at its start until the scenario is loaded. It halts while the whole cluster is
 *       stopped, and resumes from the newest stamp in the logs.
 *   <li>A command executes at the stamps of its entry. A new Raft term voids all earlier quotes.
 * </ul>
 */
package org.gridmarket.shard.clock;
