/** One node: its configuration, its data directory, and the wiring of transport, shards and APIs. */
package org.gridmarket.server.node;
