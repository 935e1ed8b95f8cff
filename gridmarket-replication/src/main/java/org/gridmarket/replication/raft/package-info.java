/**
 * Internal: implements SOFAJRaft's extension points with this module's transport, storage and rejoin gate.
 *
 * <h2>Followers</h2>
 *
 * <p>In a group of three, the leader sends each entry at once to the follower that acknowledged first last time. The
 * other gets its entries in one request, with its next heartbeat, at most 175 ms later. If an entry has not committed
 * after 12 ms, both get it, and they may swap roles. A standby is never the only one to get it at once.
 *
 * <p>A state machine can ask that a follower apply entries only four times a second. Shards do so while the node uses
 * over a quarter of its CPU.
 *
 * <h2>Changes of leader</h2>
 *
 * <p>An election starts when both followers suspect the leader. A wrong suspicion costs time, and never an entry. A
 * replica that grants a pre-vote withdraws its own requests, so two followers cannot split a vote.
 *
 * <table>
 *   <tr><th>Situation <th>Behaviour, with the default election timeout
 *   <tr><td>The leader is silent for 700 ms <td>Its followers suspect it
 *   <tr><td>A node's own event loop is repeatedly late <td>Its timeouts grow by eight times that delay, up to 5 s
 *   <tr><td>The leader's connection closes, and two pings 25 ms apart fail <td>They suspect it at once
 *   <tr><td>Its event loop is repeatedly late, by 700 ms in all, while its process uses under a fifth of a core <td>It
 *       tells its followers, which suspect it unless they are starved too
 *   <tr><td>A peer has not responded for 140 ms <td>It gets only pings until it does, so a leader that cannot receive
 *       is replaced in one timeout
 *   <tr><td>A leader has no response from a majority for 1.4 s <td>It steps down, unless it is adding members to a
 *       group of one, which no other replica can lead yet. Reads never rely on this: each one asks a majority
 *   <tr><td>A leader's append has waited 2.1 s for its disk <td>It stops sending. Until then its followers' disks
 *       commit
 *   <tr><td>A new leader has over 64 entries to apply <td>It hands over to a peer with less than half that backlog
 *   <tr><td>A follower installs a snapshot, lacks over 64 committed entries, or has a backlog
 *       <td>{@code cluster status} reports it, because a failover would wait for it
 * </table>
 *
 * <p>On SIGTERM a node first transfers its shards, for up to 2 s, unless the cluster is paused.
 *
 * <h2>Slow leaders</h2>
 *
 * <p>Every 100 ms a leader checks whether it has applied the entries of the previous check. While it has not, it asks its
 * followers for their progress. It transfers its leadership to one that has applied at least as much, in these cases.
 * An overload or an expensive entry that delays both is none of them.
 *
 * <table>
 *   <tr><th>Cause <th>Condition
 *   <tr><td>Slow disk <td>For 400 ms its appends have taken over 100 ms each, and the follower's have not
 *   <tr><td>CPU shortage <td>For 400 ms the follower's node has had over twice its share of a core. The share is what
 *       other processes and the hypervisor left in the last 3 s. Or its own node has had under 10% of a core idle, and
 *       the follower's over 20%
 *   <tr><td>Lag <td>It has not applied an entry that the follower had applied 400 ms ago
 * </table>
 *
 * <p>It logs the cause, and redirects its clients, without waiting for its apply thread. It transfers nothing unless
 * the responding followers are a majority without it, because its own vote could take too long.
 *
 * <p>No shard returns to a slow leader's node or a starved one for 1 minute, or 4 and then 16 after repeats, nor until it has
 * had a fast disk and half of a core for 30 s. A leader that is slow or stops may still choose that node.
 * Nor does a shard return to a replica in its first two minutes while that node has no idle time.
 */
package org.gridmarket.replication.raft;
