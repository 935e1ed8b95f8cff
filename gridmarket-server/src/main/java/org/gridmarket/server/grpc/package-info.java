/**
 * The gRPC services of a node's shards: trading streams, queries and operations. No method blocks the calling thread.
 * Disk reads and the encoding of responses run on this package's own threads, never on a shard's apply thread.
 */
package org.gridmarket.server.grpc;
