package org.gridmarket.core.supply;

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
     * @param levelCost the cost of one Wh at the tree's level, below which no rebate takes it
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

    static final RebateClaim BLANK = new RebateClaim(new Trade(0, "", 0, Direction.IMPORT, 0, 0, 0, 0), 0, 0, 0);

    private final Trade trade;
    private long expiryMillis;

    /** The energy that no round has moved yet, and the most that it can still be paid. */
    private long energyWh;

    private long maxAmount;

    /** The cost of one Wh at the level of the feeder's latest round. The shards that take load in that round pay no more. */
    private int roundCost;

    /** The unpaid rebate, and the cost to which it lowers the energy that has been moved. */
    private long dueAmount;

    private int dueCost;

    RebateClaim(Trade trade, long energyWh, long maxAmount, long expiryMillis) {
        this.trade = trade;
        this.energyWh = energyWh;
        this.maxAmount = maxAmount;
        this.expiryMillis = expiryMillis;
        roundCost = trade.levelCost;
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

    void setRoundCost(int cost) {
        roundCost = cost;
    }

    /** Records that a round has taken {@code movedWh} off the shard, whose curve values them at {@code value}. */
    void addMovedEnergy(long movedWh, long value) {
        long amount = Math.min(maxAmount, value - movedWh * roundCost);
        energyWh -= movedWh;
        if (amount > 0) {
            maxAmount -= amount;
            dueCost = Math.max(roundCost, trade.levelCost);
            dueAmount += amount;
        }
    }

    public int getDueCost() {
        return dueCost;
    }

    public long getDueAmount() {
        return dueAmount;
    }

    public void clearDueAmount() {
        dueAmount = 0;
    }

    /** Ends the claim once its due amount is paid. */
    void finish() {
        energyWh = 0;
    }

    /** Ends the claim without a payment. */
    void cancel() {
        finish();
        clearDueAmount();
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
        claim.roundCost = codec.readOrWriteField(roundCost);
        claim.dueCost = codec.readOrWriteField(dueCost);
        claim.dueAmount = codec.readOrWriteField(dueAmount);
        return codec.isReading() ? claim : this;
    }
}
