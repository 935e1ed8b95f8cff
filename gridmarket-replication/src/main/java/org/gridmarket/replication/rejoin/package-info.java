/**
 * Internal: the rejoin gate. Raft assumes that a replica never forgets a vote or an entry, but a replica cannot tell
 * whether its disk was rolled back or emptied. So on every start it learns from its peers what it may have promised.
 */
package org.gridmarket.replication.rejoin;
