package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/**
 * Waits until every reachable child has confirmed its quotes for the announced rows. Children quote only once they have heard of the
 * congestion and the offers, so without this the nearest orders would trade instead of the best.
 */
final class ReliefQuoteBarrier {
    private final ShardClock clock;
    private final int timeoutMillis;

    /** It is 0 once all have confirmed. An expired one remains until the next announcement, so that a blocked child delays one round only. */
    private long deadlineMillis;

    private boolean waiting;

    ReliefQuoteBarrier(ShardClock clock, int timeoutMillis) {
        this.clock = clock;
        this.timeoutMillis = timeoutMillis;
    }

    boolean isWaiting() {
        return waiting;
    }

    /** Starts a wait for a new announcement. A running one keeps its deadline, so that frequent changes cannot prevent all rounds. */
    void startWait() {
        if (!waiting) {
            waiting = true;
            deadlineMillis = clock.getRealMillis() + timeoutMillis;
        }
    }

    /** Ends the wait, or starts one if a child has withdrawn its confirmation of any of {@code rowIds}. */
    void checkConfirmations(Child[] children, List<Long> rowIds) {
        if (rowIds.isEmpty()
                || Arrays.stream(children)
                        .map(Child::getLink)
                        .allMatch(link -> !link.isResponsive() || hasConfirmed(link, rowIds))) {
            deadlineMillis = 0;
        } else if (deadlineMillis == 0) {
            startWait();
        }
        waiting = clock.getRealMillis() < deadlineMillis;
    }

    /** Without the acknowledgement, a confirmation could belong to an earlier announcement of the same row. */
    private static boolean hasConfirmed(Link link, List<Long> rowIds) {
        List<Long> confirmedRowIds = link.getIncomingRelief().offeredRowIds();
        return link.isReliefAcknowledged()
                && rowIds.stream().allMatch(rowId -> Collections.binarySearch(confirmedRowIds, rowId) >= 0);
    }

    void readOrWriteFields(Codec codec) {
        deadlineMillis = codec.readOrWriteField(deadlineMillis);
        waiting = codec.readOrWriteField(waiting);
    }
}
