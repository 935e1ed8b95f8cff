/**
 * Checks the system's promises from the clients' side, while real node processes fail under load.
 *
 * <h2>Workload and faults</h2>
 *
 * <table>
 *   <tr><th>Part <th>Content
 *   <tr><td>Grid <td>4 substations, 24 feeders and 2,120 devices, with margins, base load and gaps in the forecasts.
 *       Up to 16 feeders are added
 *   <tr><td>Devices <td>2,000 skewed, open-loop commands a second, directly, through relays and on the gateway stream,
 *       with repeats and named quotes. Events are also read from the gateway stream
 *   <tr><td>Owners, with {@code --extra-workloads transfers} <td>Two aggregators take turns to order for one battery,
 *       whose rating and owner the operator changes in each turn
 *   <tr><td>Operators <td>Concurrent and retried changes of limits, margins, base load, supply, enrolment, a parameter
 *       and a token, over HTTP through random nodes, with and without {@code If-Match}. Late and reordered
 *       measurements of two nodes. Steps of a feeder's switch, which must complete once the faults have healed
 *   <tr><td>Restricted tokens <td>A gold order by an aggregator for silver, and a limit by an operator for forecasts
 *   <tr><td>Processes <td>Kills, SIGSTOP, power losses, clock jumps, replacement by a spare, backup, pause and resume
 *   <tr><td>Network <td>One-way and two-way partitions between nodes, closed connections, parents cut from children
 *   <tr><td>Disks <td>Old, empty, torn, corrupt, slow, stalled and full disks, and failing fsyncs
 *   <tr><td>Forced recovery <td>Under load from a current replica. After the workload, from one that missed an added
 *       feeder
 * </table>
 *
 * <p>The product has no fault switch: a library loaded with {@code LD_PRELOAD} fails or delays system calls, and
 * routes links through proxies.
 *
 * <h2>Not covered</h2>
 *
 * <ul>
 *   <li>A local power loss drops unsynced appends, but no renames or overwrites. Clients always reach every running
 *       node.
 *   <li>The load is far below capacity, and no fault starves a node of CPU.
 *   <li>No shard has enough feeders to defer work. {@code MixedSimulationTest} and {@code UnevenLoadTest} check that
 *       mode under faults.
 *   <li>No token expires, because the clock jumps move the time from which a node refuses it.
 *   <li>A parameter or token is read from the control leader. A cut-off node's cache may be older.
 *   <li>After events expire or a recovery is forced, {@code AUDIT} skips limits for a time. {@code LIMITS} still
 *       checks them.
 *   <li>{@code FAILOVER} is not checked for a moving market, which also waits for the other cell.
 * </ul>
 */
package org.gridmarket.faultcheck;
