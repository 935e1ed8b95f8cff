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
 *   <tr><td>Its connection closes, and two pings 25 ms apart fail <td>They suspect it at once
 *   <tr><td>Its event loop is repeatedly late, by 250 ms in all, while its process uses under a fifth of a core <td>It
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
 * <p>Every 100 ms a leader checks its own progress. If it is behind, busy or late, it asks its followers for theirs.
 * All rules compare replicas, so an overload of all three moves nothing.
 *
 * <table>
 *   <tr><th>Rule <th>The leader transfers its leadership when
 *   <tr><td>Lag <td>It has not stored and applied an entry that a follower had 400 ms ago
 *   <tr><td>Growing lag <td>The same for 200 ms. In both halves of 600 ms it completed some entries, but fewer than
 *       that follower stored, and in all under 80%
 *   <tr><td>Blocked writes <td>It has neither stored nor applied an entry that a follower had stored 400 ms ago, and
 *       that follower has applied at least as much
 *   <tr><td>Slow entries <td>It has not applied an entry that a follower had stored 400 ms ago. It spent 60% of 600 ms
 *       on two or more entries, and that follower passed it in under a quarter of that time
 *   <tr><td>Saturation <td>It spent 60% of 1.2 s applying entries, and a follower kept up in under a quarter of that
 *       time
 *   <tr><td>Slow machine <td>For 8 s its entries cost a tenth of a core, and 2.5 times what they cost a follower. The
 *       cost is CPU time divided by the share of a core that other processes and the hypervisor leave. A replica's
 *       first minute does not count
 * </table>
 *
 * <p>A transfer must also give the shard more CPU time. Either the leader's apply thread has run for under an eighth of
 * the rule's period, garbage collections included, or the follower's node has the idle time for it, or other processes
 * leave it over twice as much of a core. For the last three rules, idle time counts 2.5 times.
 *
 * <p>It logs the rule, and redirects its clients, without waiting for its apply thread. It transfers nothing unless
 * the responding followers are a majority without it, because its own vote could take too long.
 *
 * <p>The node declines transfers in all its groups until, for 10 s, it has stored every entry and applied those of the
 * transferred groups within 1 s. That backoff doubles with each repeat, up to 320 s. Another slow leader may still
 * choose the node: for slow entries at once, and for lag, blocked writes or saturation after twice their times.
 */
package org.gridmarket.replication.raft;
