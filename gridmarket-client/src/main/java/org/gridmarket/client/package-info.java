/**
 * The Java client. Start at {@link org.gridmarket.client.GridClient}.
 *
 * <p>A command passes from its token's {@code Session} through {@code StreamGroup} to the {@code ShardStream} of its
 * feeder's shard, whose {@code CommandQueue} holds it until it has an outcome. One timer thread sends batches and
 * drives every retry. Callbacks never run on that thread or on a network thread.
 */
package org.gridmarket.client;
