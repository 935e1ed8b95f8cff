/**
 * A durable log that is replicated by Raft and applied to a state machine.
 *
 * <p>{@link org.gridmarket.replication.ReplicationHost} runs a node's replicas. {@link
 * org.gridmarket.replication.ReplicaDirectories} and {@link org.gridmarket.replication.CommittedLog} work on the
 * directories of stopped replicas. Of the subpackages, only {@code transport} is public API.
 *
 * <p>An entry is applied only after a majority of the replicas has fsynced it. It survives any number of crashes and
 * partitions, and one replica at a time returning with an old, empty or damaged disk.
 *
 * <p>An entry has at most 16 MiB. A leader refuses appends as {@code BUSY} beyond 1,024 unapplied entries or 64 MiB.
 *
 * <h2>Backlogs</h2>
 *
 * <p>Each replica applies entries on a thread of its own, which Raft never waits for. However far that thread is
 * behind, the replica stores, acknowledges and votes, and its backlog stays on disk. A backlog is measured in CPU
 * time: the unapplied entries times their recent mean cost, which counts as at least 5 ms.
 *
 * <table>
 *   <tr><th>Backlog of a follower <th>Effect
 *   <tr><td>Up to 0.5 s <td>It begins no entry while its node's leaders need every core
 *   <tr><td>Over 0.5 s <td>It shares the cores with them equally, and waits only for a newly elected replica
 *   <tr><td>Over 1 s <td>{@code cluster status}, {@code /readyz} and {@code cluster wait-ready} report it. It lets the
 *       other follower campaign first
 *   <tr><td>Over 2 s <td>It copies a snapshot. A standby that nothing waits for replays up to 15 s instead
 *   <tr><td>Over 256 entries <td>The standby executes in its place
 * </table>
 *
 * <p>While the other follower executes, the standby waits for its node's leaders at any backlog, and status does not
 * report it. {@link org.gridmarket.replication.ThreadPriority} has the node's CPU policy.
 *
 * <p>A leader may be 1 s of its own CPU time ahead of its most advanced follower, ticks included. Beyond that it
 * proposes entries only as that follower executes them, at three quarters of its pace, and its clients get a
 * retry-after. One slow follower therefore slows nothing while the other keeps up. Within 0.2 s of the limit, inputs
 * wait for the next tick's entry, so that a herd does not delay quotes. The limit has two exceptions, in which the
 * backlog can grow:
 *
 * <ul>
 *   <li>A leader always keeps 30% of a core, and waits at most 0.5 s for an entry. Followers that are slower than that
 *       cannot stop a shard.
 *   <li>While one follower does not respond, the other could not win an election, and the limit is off.
 * </ul>
 *
 * <h2>The standby</h2>
 *
 * <p>The last node in a shard's assignment is its standby, so each node of a cell has one. It stores and acknowledges
 * every entry, and votes. While other work takes over 60% of the node's cores, and its other replicas execute in over
 * 10%, the standby leaves committed entries in its log, and {@code cluster status} counts them. Other work includes
 * the kernel, steal time and other processes of any priority, unless they leave the standby a whole core. Under a
 * container's CPU quota, or without Linux, only the node's process counts. Once they have cost its peers 15 s of CPU
 * time, or exceed 6,000, it copies the other follower's snapshot and history, and compacts its log. It downloads
 * 24 MiB a second for each core, and at full speed once it must execute. Its disk alone is
 * still enough for a forced recovery.
 *
 * <table>
 *   <tr><th>It executes again when <th>Detail
 *   <tr><td>The node has spare CPU <td>After 10 s below 50%, and a minute or more after it began to defer. An idle
 *       node applies its log at once
 *   <tr><td>A peer fails, restarts or falls behind, or the membership is changing <td>It probes both peers every 500
 *       ms. A change of leader between two executing peers does not count
 *   <tr><td>The peers' state hashes differ <td>Its hash decides which of them recovers from the others
 *   <tr><td>The cluster pauses, or a read barrier needs it <td>In a pause it takes a final snapshot like the others
 *   <tr><td>It wins an election <td>It campaigns half an election timeout late, unless the other follower's log is
 *       shorter. With over 64 entries to apply, it hands over
 * </table>
 *
 * <p>A snapshot can carry a follower's undetected fault. After loading one, a standby's hash therefore cannot outvote
 * the leader until every market has been hashed again, which takes one second for each. If its peers disagree in that
 * time and it contradicts the leader, it sets its data aside and executes the entries after the leader's snapshot.
 * That hash then decides.
 *
 * <h2>Limits</h2>
 *
 * <ul>
 *   <li>A leader postpones snapshots for a follower that is catching up, to at most 16 times {@code snapshotLogBytes}
 *       or {@code snapshotEntryCount}. An install that takes longer is followed by another.
 *   <li>A new leader first applies its backlog, which is up to 1 s of CPU time in an overload, and more while a cell
 *       recovers from another fault.
 *   <li>A replica that gets 3% of a core misses heartbeats. If a peer fails meanwhile, the election can take over 10
 *       s.
 *   <li>The slow-machine rule is tested only on synthetic measurements.
 *   <li>A cell that has lost a node executes every shard on both others, so it loses the capacity that its standbys
 *       gave it.
 *   <li>After a whole cell restarts, a shard decides nothing until one replica has applied its log since the last
 *       snapshot.
 * </ul>
 */
package org.gridmarket.replication;
