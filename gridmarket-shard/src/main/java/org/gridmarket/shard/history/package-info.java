/**
 * A shard's event history: an append-only sequence of checksummed records in segment files. It is a deterministic
 * function of the log, so a record has the same byte position on every replica.
 *
 * <p>A segment ends at the first entry boundary after 64 MiB (half of {@code snapshotLogBytes}), and is named after
 * its first position.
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
 */
package org.gridmarket.shard.history;
