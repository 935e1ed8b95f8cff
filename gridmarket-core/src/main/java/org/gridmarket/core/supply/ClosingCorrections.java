package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary.Header;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * A root's postings between the supply spread and the supplier, for the trades after a slot's last balancing round. No feeder can
 * tell whether those have taken the tree across a tranche edge. The summaries that make the slot final show it.
 */
public final class ClosingCorrections {
    private static final long NO_SLOT = -1;

    private final String marketId;
    private final Boundary boundary;
    private final Horizon horizon;
    private final Link link;

    /** The slot that has closed here and waits for the feeders, and the curves of that moment. */
    private long closedEpochSlot = NO_SLOT;

    private SupplyCurves closedCurves = SupplyCurves.EMPTY;

    /** By the start second of a retained slot, what the supplier got in addition to the feeders' payments. */
    private final NavigableMap<Long, Long> amountsBySlot = new TreeMap<>();

    private long totalAmount;

    public ClosingCorrections(String marketId, Boundary boundary) {
        this.marketId = marketId;
        this.boundary = boundary;
        horizon = boundary.getHorizon();
        link = boundary.getLink();
    }

    public void closeSlot() {
        boolean correctable = boundary.isRoot() && link.getCurves().countTranches(horizon.toEpochSlot(0)) > 1;
        closedEpochSlot = correctable ? horizon.toEpochSlot(0) : NO_SLOT;
        closedCurves = correctable ? link.getCurves() : SupplyCurves.EMPTY;
        long firstDay = horizon.getStartSecond(0) / Horizon.SECONDS_PER_DAY
                - horizon.getRules().get(Parameter.SETTLEMENT_RETENTION_DAYS);
        amountsBySlot.headMap(firstDay * Horizon.SECONDS_PER_DAY).clear();
    }

    /** Must follow each change of the market's summary. Once the closed slot is final, it passes any correction to {@code output}. */
    public void correctClosedSlot(BiConsumer<Posting, SettlementRow> output) {
        long startSecond = closedEpochSlot * horizon.getSlotSeconds();
        if (closedEpochSlot == NO_SLOT || link.getOutgoingHeader(Header.FINAL_SECOND) <= startSecond) {
            return;
        }
        long amount = computeCorrection();
        closedEpochSlot = NO_SLOT;
        closedCurves = SupplyCurves.EMPTY;
        if (amount != 0) {
            amountsBySlot.put(startSecond, amount);
            totalAmount += amount;
            output.accept(
                    new Posting(marketId, startSecond * 1000, 0, 0, amount, List.of(-amount), -amount),
                    createRow(startSecond, amount));
        }
    }

    /** Returns 0 if a feeder has closed the slot on another curve, or if the feeders' rounded edges explain the difference. */
    private long computeCorrection() {
        long feederCount = link.getOutgoingHeader(Header.CLOSED_FEEDER_COUNT);
        if (link.getOutgoingHeader(Header.CLOSED_CURVE_HASH) != feederCount * closedCurves.hashSlot(closedEpochSlot)) {
            return 0;
        }
        long cost = closedCurves.computeCost(
                closedEpochSlot, WHOLE_SHARE, 0, link.getOutgoingHeader(Header.CLOSED_IMPORT_WH));
        long amount = cost - link.getOutgoingHeader(Header.CLOSED_SUPPLY_AMOUNT);
        long priceRange = (long) closedCurves.findPrice(closedEpochSlot, WHOLE_SHARE, SupplyCurves.UNBOUNDED_WH)
                - closedCurves.findPrice(closedEpochSlot, WHOLE_SHARE, -SupplyCurves.UNBOUNDED_WH);
        return Math.abs(amount) > feederCount * priceRange ? amount : 0;
    }

    /** Passes the rows of the retained slots that start in {@code [fromMillis, toMillis)} to {@code consumer}. */
    public void forEachRow(long fromMillis, long toMillis, Consumer<SettlementRow> consumer) {
        amountsBySlot.forEach((startSecond, amount) -> {
            if (startSecond * 1000 >= fromMillis && startSecond * 1000 < toMillis) {
                consumer.accept(createRow(startSecond, amount));
            }
        });
    }

    /** Returns the sum of all slots so far. */
    public Money getTotals() {
        return toMoney(totalAmount);
    }

    private SettlementRow createRow(long startSecond, long amount) {
        return new SettlementRow(startSecond * 1000, marketId, toMoney(amount));
    }

    private static Money toMoney(long amount) {
        return new Money(0, 0, amount, -amount, 0, -amount);
    }

    public void transfer(Codec codec) {
        if (codec.getVersion() > 2 && boundary.isRoot()) {
            closedEpochSlot = codec.transfer(closedEpochSlot);
            closedCurves = closedCurves.transfer(codec);
            codec.transferMap(amountsBySlot, 0L, amount -> codec.transfer((long) amount));
            totalAmount = codec.transfer(totalAmount);
        }
    }
}
