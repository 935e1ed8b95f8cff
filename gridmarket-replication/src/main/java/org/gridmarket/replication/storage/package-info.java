/**
 * Internal: a replica's files, which are its vote, log segments, snapshots and archive. Independent of the Raft library.
 *
 * <pre>
 * lock
 * recovery-permit                           lets the survivor of a forced recovery start once without its peers
 * archive-marker                            a link to this replica's marker file in the external archive
 * current/vote                              term, vote and the owning node's id
 * current/log/&lt;first index&gt;.log             segments of about 16 MiB, one fdatasync per batch
 * current/snapshots/&lt;index&gt;/manifest        length and CRC32C of each of the snapshot's files
 *     state-&lt;index&gt;/                        the state machine's files
 * current/snapshots/shared/                 named by content: hard links to history segments, and the archive,
 *                                           which has the entries between two snapshots in one Zstandard file
 * quarantine/&lt;number&gt;/                      each `current/` that was given up
 * </pre>
 *
 * <p>The log's files start with a format version, and a replica refuses one that it does not know. Each record has one
 * CRC32C for its header and one for its payload. The file system must support hard links.
 *
 * <p>A snapshot is written on a background thread, with direct I/O where the file system has it. It fails if a state
 * or archive file reads back with another checksum than it was written with. Its manifest names its predecessor's
 * archive, along with up to two kept snapshots at which the archive can start. Installing it on another replica
 * therefore carries everything that replay needs. The receiver downloads only the files that it lacks.
 *
 * <p>A start verifies the log and the latest state, and any state is verified before it is read. Archive and history files are verified when they are sent, and in
 * the background after each start and once a day.
 *
 * <p>{@code CommittedLog} needs a readable majority, and returns the most complete log among the directories. That log
 * has every acknowledged entry. It can end with entries that were never acknowledged, which commit when the group
 * restarts from those directories. {@code replay} prints how many are on no majority of the disks. If one directory is
 * missing and another was rolled back, the result can be incomplete.
 */
package org.gridmarket.replication.storage;
