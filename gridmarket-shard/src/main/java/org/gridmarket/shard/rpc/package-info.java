/** Statuses and executors for the gRPC services that call replicas. */
package org.gridmarket.shard.rpc;
