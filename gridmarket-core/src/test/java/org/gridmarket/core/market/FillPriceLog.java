package org.gridmarket.core.market;

import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.settlement.Posting;

/** Records the better price in each trade that crosses an edge of the supply curve that its feeder holds at that moment. */
public final class FillPriceLog {
    private record Trade(String feederId, long slotStartMillis, long energyWh, long amount) {}

    private final Map<Trade, Integer> costsByTrade = new HashMap<>();

    /** Must be called while {@code shard} emits {@code posting}. An amount with a rent or a margin says nothing about tranches. */
    public void addPosting(MarketShard shard, Posting posting) {
        if (posting.energyWh() == 0 || posting.deviceAmount() != posting.supplyAmount() + posting.supplySpread()) {
            return;
        }
        AllowanceState allowanceState =
                getMarkets(shard).find(posting.feederId()).getAllowanceState();
        SupplyCurves curves = allowanceState.getLink().getCurves();
        long epochSlot =
                posting.slotStartMillis() / 1000 / allowanceState.getHorizon().getSlotSeconds();
        long energyWh = Math.abs(posting.energyWh());
        Trade trade =
                new Trade(posting.feederId(), posting.slotStartMillis(), posting.energyWh(), posting.deviceAmount());
        IntStream.range(0, curves.countTranches(epochSlot))
                .map(index ->
                        Long.signum(posting.energyWh()) * curves.getPrice(curves.getFirstTranche(epochSlot) + index))
                .filter(cost -> cost * energyWh <= posting.deviceAmount())
                .max()
                .stream()
                .filter(cost -> cost * energyWh < posting.deviceAmount())
                .forEach(cost -> costsByTrade.merge(trade, cost, Math::max));
    }

    /** Returns the highest tranche cost below the trade's mean: that of its best Wh, or an upper bound if it has three prices. */
    public Optional<Integer> findLowestCost(String feederId, long slotStartMillis, long energyWh, long amount) {
        return Optional.ofNullable(costsByTrade.get(new Trade(feederId, slotStartMillis, energyWh, amount)));
    }

    /** No query shows a feeder's curve. */
    private static MarketRegistry getMarkets(MarketShard shard) {
        try {
            Field field = MarketShard.class.getDeclaredField("markets");
            field.setAccessible(true);
            return (MarketRegistry) field.get(shard);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot read MarketShard.markets", exception);
        }
    }
}
