package org.gridmarket.client;

import java.util.List;

/** A way for one token's commands, and for at most one subscription, to reach the shards. */
sealed interface CommandPath permits StreamGroup, GatewayStream {

    void route(PendingCommand command);

    /** Starts to carry {@code subscription} and returns true, unless the path already carries one. */
    boolean trySubscribe(Subscription subscription);

    /** Stops carrying the subscription, without closing it. A delivery that has begun continues. */
    void detachSubscription();

    /** Returns whether a caller's callback or listener may be running. */
    boolean isDelivering();

    boolean hasCommands();

    /** Detaches the subscription, and removes and returns the unanswered commands, in order. */
    List<PendingCommand> removeAll();
}
