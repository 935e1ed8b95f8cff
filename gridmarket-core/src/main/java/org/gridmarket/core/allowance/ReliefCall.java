package org.gridmarket.core.allowance;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gridmarket.core.state.Codec;

/**
 * A parent's request for one step of a relief round, or the child's response with the same {@code sequence}.
 *
 * @param depth the depth of the market whose limit binds, which runs the round
 * @param lots the most to execute in a request, and what was executed in a response
 * @param exact whether the round searches its only row for orders whose powers match; see {@link ReliefSelection}
 * @param unusableLots in a {@link ReliefStep#BUY} request, the sold relief that is below its buyers' minimum powers because offers
 *     of the child's subtree were not sold
 * @param unfundedLots in such a request, the sold relief that an ancestor can pass on to neither a buyer nor a withdrawn seller
 * @param movesLoad whether both sides move load on the supply curve, which keeps their rounding out of it. They do if they fill in one input,
 *     or if the sale began under format version 3 or earlier
 */
public record ReliefCall(
        long sequence,
        ReliefStep step,
        int depth,
        List<ReliefLot> lots,
        boolean exact,
        List<ReliefLot> unusableLots,
        List<ReliefLot> unfundedLots,
        boolean movesLoad) {
    public static final ReliefCall NONE = new ReliefCall(0, ReliefStep.CLOSE, 0, List.of());

    public ReliefCall(long sequence, ReliefStep step, int depth, List<ReliefLot> lots) {
        this(sequence, step, depth, lots, false, List.of(), List.of(), false);
    }

    public ReliefCall withLots(ReliefStep newStep, List<ReliefLot> newLots) {
        return new ReliefCall(sequence, newStep, depth, newLots, exact, List.of(), List.of(), movesLoad);
    }

    public ReliefCall withMovedLoad() {
        return new ReliefCall(sequence, step, depth, lots, exact, unusableLots, unfundedLots, true);
    }

    public ReliefCall withUnboughtLots(List<ReliefLot> newUnusableLots, List<ReliefLot> newUnfundedLots) {
        return new ReliefCall(sequence, step, depth, lots, exact, newUnusableLots, newUnfundedLots, movesLoad);
    }

    /** Returns all the sold relief that a {@link ReliefStep#BUY} request carries, as one lot for each row. */
    public List<ReliefLot> sumSoldLots() {
        Map<Long, ReliefLot> sumsByRowId = new LinkedHashMap<>();
        Stream.of(lots, unusableLots, unfundedLots)
                .flatMap(List::stream)
                .forEach(lot ->
                        sumsByRowId.merge(lot.rowId(), lot, (sum, part) -> sum.withWatts(sum.watts() + part.watts())));
        return List.copyOf(sumsByRowId.values());
    }

    /** Returns this request's lots with the totals of {@code responseLots}. */
    public List<ReliefLot> sumResponses(List<ReliefLot> responseLots) {
        return step.isSellerStep() ? ReliefLot.sumSales(lots, responseLots) : ReliefLot.sumParts(lots, responseLots);
    }

    public ReliefCall readOrWriteFields(Codec codec) {
        long storedSequence = codec.readOrWriteField(sequence);
        ReliefStep storedStep = ReliefStep.values()[codec.readOrWriteField(step.ordinal())];
        return new ReliefCall(
                storedSequence,
                storedStep,
                codec.readOrWriteField(depth),
                ReliefLot.readOrWriteLots(codec, lots),
                codec.hasFieldsOf(3) && codec.readOrWriteField(exact),
                codec.hasFieldsOf(4) ? ReliefLot.readOrWriteLots(codec, unusableLots) : List.of(),
                codec.hasFieldsOf(4) ? ReliefLot.readOrWriteLots(codec, unfundedLots) : List.of(),
                codec.hasFieldsOf(4) ? codec.readOrWriteField(movesLoad) : storedStep.isTrading());
    }
}
