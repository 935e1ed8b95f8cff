/**
 * Internal: the rejoin gate. Raft assumes that a replica never forgets a vote or an entry, but a replica cannot tell
 * whether its disk was rolled back or emptied. So on every start it learns from its peers what it may have promised.
 *
 * <table>
 *   <tr><th>State <th>The replica <th>Ends when
 *   <tr><td>{@code PROBING} <td>Answers its peers' probes and nothing else <td>Every other member of the newest
 *       membership has reported its term and last entry
 *   <tr><td>{@code CATCHING_UP} <td>Accepts entries and rejects older terms. Does not campaign or pass read barriers.
 *       Votes only when there is no leader, in a later term, and for a log as complete as the best one reported
 *       <td>Its durable log is that complete
 *   <tr><td>{@code FOLLOWER}, {@code LEADER} <td>Runs ordinary Raft <td>It fails or closes
 * </table>
 *
 * <p>A spare is not a member, so it needs reports only from a majority that has itself rejoined. A retired replica's
 * report can reveal a newer membership, but never counts. Empty directories never form a group. The lone survivor of a
 * forced recovery also waits for the other nodes that are assigned to it, except at the first start after
 * {@code forceRecovery}.
 *
 * <h2>Catching up</h2>
 *
 * <p>Before it leaves {@code PROBING}, a replica asks the other follower how much CPU time the entries after its own
 * snapshot took. If that exceeds 2 s and three times the cost of a snapshot, the follower takes one and the replica
 * copies it. It keeps the archive and history files that it has. It asks the leader instead if that follower is behind
 * too. If either peer stops responding, the replica abandons the copy and applies the log.
 *
 * <p>A running follower with a backlog of over 2 s asks in the same way, and applies entries until the snapshot is
 * written. After a failure it asks again every 2 s. A running standby never asks the leader.
 *
 * <p>After a whole cell restarts no follower has a newer snapshot. The elected replica then applies its log ahead of its
 * node's other replicas.
 *
 * <h2>Failures and recovery</h2>
 *
 * <table>
 *   <tr><th>Fault <th>Result <th>Operator action
 *   <tr><td>Torn or damaged last batch <td>Truncated at start, and fetched again from the leader <td>None
 *   <tr><td>Failed write or fsync, full disk, exception in the state machine <td>The replica stops without
 *       acknowledging ({@code FAILED}) and restarts through the gate, after 0.25 to 8 s.
 *       A majority's reports suffice if the disk still has the term and entries that were durable <td>Remove the cause
 *   <tr><td>Any other checksum failure, a missing file, or {@code reportCorruption} <td>Once both peers have reported,
 *       and one has a log as complete, the data moves to {@code quarantine/} and the replica recovers from the leader.
 *       <td>Delete {@code quarantine/} after inspection
 *   <tr><td>The same, but all three restart and no peer has the damaged log's last entries, or their header is unreadable
 *       <td>The group waits
 *       <td>Override
 *   <tr><td>Two damaged replicas <td>Both keep their data and wait <td>Override or forced recovery
 *   <tr><td>A restart while another replica is permanently dead <td>The replica waits <td>Override, then replace the
 *       dead replica
 *   <tr><td>Two replicas are permanently dead <td>The group stops <td>Forced recovery
 * </table>
 *
 * <p>Both operator actions can lose acknowledged entries:
 *
 * <ul>
 *   <li>{@code overrideRejoinGate} proceeds with the reports received so far. It is safe if this replica's own disk is
 *       current.
 *   <li>{@code forceRecovery} makes one stopped replica the only member, with the log that it has. Stop the others
 *       first, and use the one with the most complete log. Then add replicas with {@code changeMembers}. The caller's
 *       epoch becomes the upper 32 bits of the term. A replica that sees a later epoch in any request or probe stores
 *       it and stops. It then waits for a peer with that epoch's log, and quarantines its own.
 * </ul>
 */
package org.gridmarket.replication.rejoin;
