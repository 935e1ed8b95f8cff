/**
 * Multiplexed requests and one-way messages between the nodes of one cluster, over TCP with optional mutual TLS.
 *
 * <p>A node opens one TCP connection to a peer when it first sends to it. All groups share it, and responses return on
 * it. The handshake checks the protocol version, the cluster id and the receiver's node id. With TLS both ends need a
 * trusted certificate whose common name is their node id. Only protobuf is deserialized.
 *
 * <table>
 *   <tr><th>Limit <th>Value
 *   <tr><td>Payload of a frame, which has a CRC32C <td>32 MiB
 *   <tr><td>Write queue per connection <td>64 MiB; further sends fail
 *   <tr><td>Connect timeout, and minimum time between attempts <td>2 s, 25 ms
 *   <tr><td>Silence on a connection that is in use <td>Ping after 2 s, close after 5 s
 * </table>
 */
package org.gridmarket.replication.transport;
