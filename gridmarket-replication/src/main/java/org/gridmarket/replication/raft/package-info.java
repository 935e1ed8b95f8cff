/**
 * Internal: the only package that uses SOFAJRaft. It connects the library to this module's transport, storage and rejoin
 * gate through the library's extension points.
 */
package org.gridmarket.replication.raft;
