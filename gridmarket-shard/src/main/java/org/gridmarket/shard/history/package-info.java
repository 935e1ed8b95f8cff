/**
 * A shard's event history: an append-only sequence of checksummed records in segment files. It is a deterministic
 * function of the log, so a record has the same byte position on every replica.
 *
 * <p>A segment ends at the first entry boundary after 64 MiB (half of {@code snapshotLogBytes}), and is named after
 * its first position. That setting is a node's own, so replicas may have different segments, and no cursor may rely on them.
 *
 * <table>
 *   <tr><th>Offset <th>Bytes <th>Field, big-endian
 *   <tr><td>0 <td>4 <td>CRC-32C of the rest, xor the low 32 bits of the position
 *   <tr><td>4 <td>1 <td>Kind: 0 event, 1 settled slot, 2 operation, 3 event copied by a move, 4 move, 5 copied
 *       statements, 6 final price
 *   <tr><td>5 <td>3 <td>Payload length
 *   <tr><td>8 <td>8 <td>Position of the device's previous event, or of the previous settled slot, or -1
 *   <tr><td>16 <td> <td>Payload. For an event, the bytes that clients receive
 * </table>
 *
 * <p>A market stores only the position of each device's last event. Listing a device's events, and answering a
 * repeated command with its first decision, follow the chain back from there, off the apply thread. A repeat skips
 * most of that chain: every replica indexes each device's every 16th decision, and stores the index in its snapshots.
 * The index has at most 32,768 entries for a shard, and its stride doubles when it is full. Decisions from before
 * 0.2.0 are not in it.
 *
 * <h2>Retention</h2>
 *
 * <table>
 *   <tr><th>Segment <th>Holds <th>Kept <th>Bytes for each event
 *   <tr><td>Raw <td>All records <td>The last two, and more while the node has no spare CPU <td>79
 *   <tr><td>{@code .compressed} <td>The same, byte for byte <td>As long as its log entries: 7 to 8.75 days of uptime
 *       <td>19
 *   <tr><td>{@code .statements} <td>The schedule changes, grouped by feeder <td>At least 62 days of market time
 *       <td>7.5
 *   <tr><td>Compacted <td>Operations, moves, settlement and final prices <td>Indefinitely <td>0
 * </table>
 *
 * <table>
 *   <tr><th>Reader <th>If it needs an expired event
 *   <tr><td>A repeated command <td>It does not execute again, and gets {@code decision_expired} (HTTP 410)
 *   <tr><td>A device's events after a sequence <td>{@code OUT_OF_RANGE} (HTTP 410). A read without a sequence starts
 *       at the oldest retained event
 *   <tr><td>A subscription from a position <td>{@code OUT_OF_RANGE} with the oldest retained position, unless its
 *       feeders had no event in between
 *   <tr><td>A home's statement <td>It reads the statement files. Before their retention, HTTP 410 with
 *       {@code earliestFrom}
 *   <tr><td>An invoice <td>It reads the statement files too, and is refused before their retention
 *   <tr><td>A move, a new replica or a backup <td>It carries the retained events and the statements
 *   <tr><td>{@code replay} and {@code audit} <td>They start later, and print the time
 * </table>
 *
 * <p>Replicas compact at different moments, so an event older than one period may be readable under one leader and not
 * the next.
 */
package org.gridmarket.shard.history;
