/** Tickets and records that order an operator's changes, on market shards and on the control shard alike. */
package org.gridmarket.protocol.change;
