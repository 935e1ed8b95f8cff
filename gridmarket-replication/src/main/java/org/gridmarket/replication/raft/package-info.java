/** Internal: implements SOFAJRaft's extension points with this module's transport, storage and rejoin gate. */
package org.gridmarket.replication.raft;
