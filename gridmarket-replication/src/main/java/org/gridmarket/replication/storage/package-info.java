/** Internal: a replica's files, which are its vote, log segments, snapshots and archive. Independent of the Raft library. */
package org.gridmarket.replication.storage;
