package org.gridmarket.simulation.bench;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.QuoteSubscription;

/** The two subscriptions of a {@link BenchClient}. They end when it is closed. */
record ClientSubscriptions(EventSubscription events, QuoteSubscription quotes) {
    /** Throws the failure of a subscription that has ended. */
    void throwFailure() {
        Stream.of(events.getCompletion(), quotes.getCompletion())
                .filter(CompletableFuture::isDone)
                .forEach(Futures::await);
    }
}
