/**
 * The cell relay: it passes the encoded messages of clients' trading calls to the leaders of its node's shards, over the peer
 * connections. All its state is confined to one event loop. See journal/cell-relay.md.
 */
package org.gridmarket.server.relay;
