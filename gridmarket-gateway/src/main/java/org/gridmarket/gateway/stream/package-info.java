/** The gRPC gateway: one stream for each client's commands, events and quotes. It holds no durable state. */
package org.gridmarket.gateway.stream;
