package org.gridmarket.gateway.stream;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gridmarket.client.EventBatchListener;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.DecodedEvent;
import org.jspecify.annotations.Nullable;

/**
 * A subscription to all of a token's events that a relay can pause for a slow reader. A pause closes the subscription, so
 * it blocks no thread and buffers nothing. The caller holds {@code lock} for every call, as the feed does for the listener.
 */
public final class EventFeed {
    private final GridClient client;
    private final Object lock;
    private final EventBatchListener listener;
    private final Consumer<EventSubscription> watcher;
    private final Map<Integer, Long> positionsByShardId;
    private Run run;

    /** Subscribes. {@code watcher} receives each subscription that the feed opens, to handle its failure. */
    public EventFeed(
            GridClient client,
            EventSelection selection,
            Object lock,
            EventBatchListener listener,
            Consumer<EventSubscription> watcher) {
        this.client = client;
        this.lock = lock;
        this.listener = listener;
        this.watcher = watcher;
        positionsByShardId = new TreeMap<>(selection.positionsByShardId());
        run = new Run(selection);
    }

    /** Returns the cursor after the events that the listener has received, or null until every shard has a position. */
    public @Nullable String formatCursor() {
        return formatCursor(positionsByShardId);
    }

    /** Returns the cursor of positions that the feed has started from or delivered, or null if they lack a shard. */
    public @Nullable String formatCursor(Map<Integer, Long> positions) {
        return run.subscription.formatCursor(positions);
    }

    public void pause() {
        run.paused = true;
        run.subscription.close();
    }

    public void resume() {
        if (run.paused) {
            run = new Run(new EventSelection(positionsByShardId, /* fromStart= */ formatCursor() != null, List.of()));
        }
    }

    /** One subscription. A batch that arrives after its pause is left to the next. */
    private final class Run implements EventBatchListener {
        private final EventSubscription subscription;
        private boolean paused;

        Run(EventSelection selection) {
            subscription = client.subscribeEventBatches(selection, this);
            watcher.accept(subscription);
        }

        @Override
        public void onEvents(int shardId, List<DecodedEvent> events, long watermark) {
            synchronized (lock) {
                if (!paused) {
                    positionsByShardId.merge(shardId, watermark, Math::max);
                    listener.onEvents(shardId, events, watermark);
                }
            }
        }
    }
}
