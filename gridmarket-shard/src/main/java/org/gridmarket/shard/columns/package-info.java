/** Lossless compression of encoded events, by columns; see journal/history-compression.md. */
package org.gridmarket.shard.columns;
