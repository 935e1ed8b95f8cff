package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.allowance.SupplySignal.Round;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/**
 * The part of a trade that has paid a dearer tranche on its shard than that of the tree's level. If a round moves its load to shards that
 * have the cheaper depth, the saving is the order's <i>rebate</i>.
 */
public final class RebateClaim {
    /**
     * The trade of a claim.
     *
     * @param direction the direction in which it has moved the load
     * @param fillStartSecond with {@code fillEndSecond}, the interval of the fill that it has raised. Both are 0 for a release
     * @param deliveredWh the energy that had left the order's schedule
     * @param levelCost the cost of one Wh at the tree's level, or its home's floor if that is higher. No rebate takes it below that
     */
    public record Trade(
            int device,
            String orderId,
            long epochSlot,
            Direction direction,
            long fillStartSecond,
            long fillEndSecond,
            long deliveredWh,
            int levelCost) {
        private Trade readOrWriteFields(Codec codec) {
            return new Trade(
                    codec.readOrWriteField(device),
                    codec.readOrWriteField(orderId),
                    codec.readOrWriteField(epochSlot),
                    Direction.BOTH.get(codec.readOrWriteField(direction.getIndex())),
                    codec.readOrWriteField(fillStartSecond),
                    codec.readOrWriteField(fillEndSecond),
                    codec.readOrWriteField(deliveredWh),
                    codec.readOrWriteField(levelCost));
        }
    }

    /** An unpaid part of the rebate, and the cost to which it lowers the energy that has been moved. */
    public record Due(long amount, int cost) {}

    private static final long NO_LOAD = Long.MIN_VALUE;
    private static final long NOT_REDUCED = -1;

    static final RebateClaim BLANK = new RebateClaim(new Trade(0, "", 0, Direction.IMPORT, 0, 0, 0, 0), 0, 0, 0);

    private final Trade trade;
    private long expiryMillis;

    /** The energy that no round has moved yet, and the most that it can still be paid. */
    private long energyWh;

    private long maxAmount;

    /** The level and the span of the feeder's latest round. The shards that take load in that round pay no more than they give. */
    private long levelWh;

    private long spanWh;

    /** The shard's priced load before the feeder's offer to that round. Opposite trades since then were priced as if the offer had been accepted. */
    private long offerLoadWh = NO_LOAD;

    /** What releases have refunded below what was paid, less the rebates that have made up for it. */
    private long lostAmount = NOT_REDUCED;

    private List<Due> dues = List.of();

    RebateClaim(Trade trade, long energyWh, long maxAmount, long expiryMillis) {
        this.trade = trade;
        this.energyWh = energyWh;
        this.maxAmount = maxAmount;
        this.expiryMillis = expiryMillis;
    }

    public Trade getTrade() {
        return trade;
    }

    boolean isIn(long epochSlot, Direction direction) {
        return trade.epochSlot == epochSlot && trade.direction == direction;
    }

    long getEnergyWh() {
        return energyWh;
    }

    void setExpiryMillis(long millis) {
        expiryMillis = millis;
    }

    void setRound(Round round) {
        levelWh = round.levelsWh().get(trade.epochSlot);
        spanWh = round.spansWh().get(trade.epochSlot);
    }

    /** Ends the claim if its shard no longer lies beyond the tranche from which the others take load. */
    void beginRound(Round round, SupplyPosition position) {
        long epochSlot = trade.epochSlot;
        Direction direction = trade.direction;
        setRound(round);
        offerLoadWh = position.getPricedLoadWh(epochSlot, direction.getOpposite());
        if (!position.hasSupply(epochSlot)
                || direction.getSign() * position.getLoadWh(epochSlot)
                        <= direction.getSign()
                                * position.findLevelEdgeWh(
                                        epochSlot, direction, round.getBaseLevelWh(epochSlot, direction))) {
            finish();
        }
    }

    void clearOfferLoad() {
        offerLoadWh = NO_LOAD;
    }

    /**
     * Values the part from {@code startWh} on of a transfer of {@code totalWh}, and returns where the claim's part ends. The transfer passes
     * the tranches of the span in proportion, so the whole has the span's mean price.
     */
    long addTransfer(long startWh, long totalWh, SupplyPosition position) {
        long epochSlot = trade.epochSlot;
        Direction direction = trade.direction;
        int sign = direction.getSign();
        if (sign * spanWh < 0) {
            // The cheap part of such an offer pays for its dear part.
            finish();
        }
        SupplyCurves curves = position.getCurves();
        long loadWh = position.getPricedLoadWh(epochSlot, direction.getOpposite());
        loadWh = offerLoadWh != NO_LOAD && sign * offerLoadWh > sign * loadWh ? offerLoadWh : loadWh;
        long endWh = Math.min(totalWh, startWh + energyWh);
        List<Due> newDues = new ArrayList<>(dues);
        for (long fromWh = startWh, treeWh = levelWh - spanWh; fromWh < endWh; ) {
            int tranche = curves.findTranche(epochSlot, WHOLE_SHARE, treeWh - (spanWh < 0 ? 1 : 0));
            treeWh = curves.getEndWh(epochSlot, WHOLE_SHARE, tranche, direction);
            long passedWh = sign * (treeWh - levelWh + spanWh);
            long toWh = passedWh >= sign * spanWh
                    ? endWh
                    : IntegerMath.clamp(IntegerMath.scale(totalWh, passedWh, sign * spanWh), fromWh, endWh);
            long value =
                    curves.computeCost(epochSlot, position.getShare(), loadWh - sign * toWh, loadWh - sign * fromWh);
            int cost = sign * curves.getPrice(tranche);
            long amount = Math.min(maxAmount, value - (toWh - fromWh) * cost);
            if (amount > 0) {
                maxAmount -= amount;
                newDues.add(new Due(amount, Math.max(cost, trade.levelCost)));
            }
            fromWh = toWh;
        }
        dues = newDues;
        energyWh -= endWh - startWh;
        return endWh;
    }

    public boolean hasDues() {
        return !dues.isEmpty();
    }

    public List<Due> removeDues() {
        List<Due> oldDues = dues;
        dues = List.of();
        return oldDues;
    }

    /** Records a release whose refund was {@code amount} below what was paid. */
    public void addLostAmount(long amount) {
        lostAmount = Math.max(0, lostAmount) + amount;
    }

    public boolean isReduced() {
        return lostAmount != NOT_REDUCED;
    }

    public long getLostAmount() {
        return lostAmount;
    }

    /** Ends the claim once its due amount is paid. */
    private void finish() {
        energyWh = 0;
    }

    /** Ends the claim without a payment. */
    public void cancel() {
        finish();
        dues = List.of();
    }

    boolean hasEnded(long nowMillis) {
        return energyWh == 0 || maxAmount == 0 || nowMillis >= expiryMillis;
    }

    RebateClaim readOrWriteFields(Codec codec) {
        RebateClaim claim = new RebateClaim(
                trade.readOrWriteFields(codec),
                codec.readOrWriteField(energyWh),
                codec.readOrWriteField(maxAmount),
                codec.readOrWriteField(expiryMillis));
        claim.levelWh = codec.readOrWriteField(levelWh);
        claim.spanWh = codec.readOrWriteField(spanWh);
        claim.offerLoadWh = codec.readOrWriteField(offerLoadWh);
        claim.lostAmount = codec.readOrWriteField(lostAmount);
        claim.dues = codec.readOrWriteList(
                dues,
                new Due(0, 0),
                due -> new Due(codec.readOrWriteField(due.amount), codec.readOrWriteField(due.cost)));
        return codec.isReading() ? claim : this;
    }
}
