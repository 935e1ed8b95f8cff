/** Multiplexed requests and one-way messages between the nodes of one cluster, over TCP with optional mutual TLS. */
package org.gridmarket.replication.transport;
