/**
 * A shard's event history: an append-only sequence of checksummed records in segment files. It is a deterministic
 * function of the log, so a record has the same byte position on every replica.
 */
package org.gridmarket.shard.history;
