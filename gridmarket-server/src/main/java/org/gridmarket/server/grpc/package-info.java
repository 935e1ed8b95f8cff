/**
 * The gRPC services of a node's shards: trading streams, queries and operations. No method blocks the calling thread.
 * Disk reads run on this package's own threads, and no response is encoded on a shard's apply thread.
 */
package org.gridmarket.server.grpc;
