/**
 * The replicated state machine around a set of markets.
 *
 * <p>On the leader, the {@link org.gridmarket.shard.Sequencer} queues inputs and proposes them as stamped log
 * entries. On every replica, and offline, the {@link org.gridmarket.shard.EntryApplier} applies committed
 * entries. All output comes from applying an entry, so nothing leaves a market before it is committed.
 *
 * <h2>Log entries</h2>
 *
 * <p>{@code log.proto} defines the entry, which names the rules version that may execute it. Its parts are applied in
 * this order:
 *
 * <table>
 *   <tr><th>Part <th>Share of one entry <th>Queue on the leader <th>When the queue is full
 *   <tr><td>Market time and monotonic time <td> <td> <td>
 *   <tr><td>Summaries and signals from other shards <td>2 MiB <td>The latest of each link, and 16 MiB <td>Dropped; the
 *       sender repeats them
 *   <tr><td>Operations <td>512 KiB, in one entry at a time <td>16 MiB <td>{@code RESOURCE_EXHAUSTED}
 *   <tr><td>Tick, every 250 ms <td> <td> <td>
 *   <tr><td>Command batches, as the client encoded them <td>40 ms of measured work, and 1 MiB <td>10 MiB <td>Retry
 *       after 250 to 650 ms, drawn at random
 * </table>
 *
 * <p>A batch is never split, so it can exceed its share. At most 120 ms of command work is in flight, which bounds the
 * wait of a tick. While a tick, its scans and the messages since the last one take over 125 ms together, only one tick
 * and one entry of messages are in flight.
 *
 * <h2>Rounds</h2>
 *
 * <p>An idle shard proposes a command at once. A busy one proposes one entry in each round, or earlier if the entry is
 * full. A round lasts 10 ms, or 20 ms once the node uses 40% of its cores. While commits take longer than that,
 * entries are up to 40 ms apart. {@link org.gridmarket.shard.SaturationDetector} gives a whole cell rounds of 40 ms.
 * Summaries and unchanged signals start no entry, but join the next. A round's phase comes from market time, so all nodes share it, and responses
 * tell each sender when its batch should have left. A relay passes a round on once about 98% of its requests have
 * usually come. The leader proposes when every active relay has done so, and waits up to a quarter of a round for a
 * late one. While a client without a relay is sending, no round starts before its scheduled time. A tick joins the
 * next entry, or follows it if ticks take over 5 ms. If ticks keep taking over 167 ms, the leader spaces them at 1.5
 * times their cost. A replica logs a warning for each entry that takes over 500 ms.
 *
 * <h2>Admission</h2>
 *
 * <p>Each token, direct or relayed, and each gateway has its own command queue, and queues with a backlog are served
 * at equal command rates. A batch is refused if its token's oldest batch has waited 1 s, or if the queue is full and
 * the token holds at least an equal share of it.
 *
 * <p>A leader proposes no entry, not even a tick, while it is too far ahead of its followers.
 *
 * <h2>Snapshots and restart</h2>
 *
 * <p>A snapshot is copy-on-write by market. A background thread encodes markets between entries, and an entry that is
 * about to change a market encodes it first. The bytes wait on the heap for their file, so no entry waits for the
 * disk, unless a follower's exceed a tenth of the heap. Under load, commands soon touch every market, so a
 * few entries share the encoding. History segments join the snapshot by hard link, so a new replica receives them with
 * it. A restart loads the latest snapshot, cuts the history back to it and applies the log from there.
 *
 * <h2>Faults</h2>
 *
 * <table>
 *   <tr><th>Fault <th>Detection <th>Response
 *   <tr><td>A replica's state diverges <td>Each second, replicas exchange a hash of all output so far and of one more
 *       market's state <td>The replica that a majority contradicts stops, sets its data aside and recovers from its
 *       peers. While a peer or the log contradicts a replica and no peer confirms it, that replica answers no call and
 *       saves no snapshot. A copied state is no vote for its source. Without a majority, each replica checks itself by a
 *       replay
 *   <tr><td>A history record is damaged <td>Its checksum, when it is read and before it enters a snapshot <td>The same
 *       recovery
 *   <tr><td>An input makes the engine throw <td>The exception <td>Each replica records the input in
 *       {@code skipped-inputs} and rebuilds its state without it. The rest of the entry executes. A retry of that
 *       command or operation gets an error and consumes no sequence. That, the shard's problem in
 *       {@code cluster status} and the alert last until an upgrade raises the rules version. {@code audit} fails
 * </table>
 *
 * <p>A rebuild makes the shard unavailable for about as long as a restart. A defect that fails on every tick causes a
 * rebuild for each one, so that shard does not trade until the defect is fixed.
 *
 * <h2>Memory</h2>
 *
 * <p>Admission counts the fills that queued orders need at full power. From 80% of the memory limit, an order that
 * holds that many fills books further slots only at their gate, and its explanation shows {@code advance_share}.
 *
 * <p>A market can always hold 32 limits, counting each direction. It also always takes a limit that starts at once and
 * splits no other, until 32 are in force.
 *
 * <p>Every market holds its root's supply curves, at 16 bytes for each tranche in the horizon. A slot may therefore
 * have only as many tranches as fit a quarter of the limit, if every slot of every market on a node had that many. The
 * node with the least memory per market decides, among the running nodes of the root's cell and of the cells below it.
 * The bound is never below 8, and the refusal gives it.
 */
package org.gridmarket.shard;
