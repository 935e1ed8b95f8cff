/** Lossless compression of events and log entries, by columns; see journal/history-compression.md. */
package org.gridmarket.shard.columns;
