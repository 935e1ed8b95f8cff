package org.gridmarket.core.allowance;

import java.util.List;
import org.gridmarket.core.state.Codec;

/**
 * What one end of a {@link Link} tells the other about relief. It lists only rows with both congestion and an offer.
 *
 * @param quotes from a child, its offers and bids
 * @param offeredRowIds from a parent, the rows in which relief is offered behind a binding limit, and so bids are needed;
 *     from a child, those of them for which {@code quotes} covers its whole subtree. Both are sorted.
 */
public record ReliefMessage(ReliefCall call, List<ReliefQuote> quotes, List<Long> offeredRowIds) {
    static final ReliefMessage EMPTY = new ReliefMessage(ReliefCall.NONE, List.of(), List.of());

    public ReliefMessage withCall(ReliefCall newCall) {
        return new ReliefMessage(newCall, quotes, offeredRowIds);
    }

    ReliefMessage readOrWriteFields(Codec codec) {
        return new ReliefMessage(
                call.readOrWriteFields(codec),
                ReliefQuote.readOrWriteQuotes(codec, quotes),
                codec.readOrWriteList(offeredRowIds, 0L, rowId -> codec.readOrWriteField((long) rowId)));
    }
}
