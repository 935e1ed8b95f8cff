package org.gridmarket.core.supply;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.gridmarket.core.allowance.SupplySignal.Round;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/** A feeder's {@link RebateClaim}s, newest first. */
public final class RebateClaims {
    /** The real time without a transfer after which a claim ends, as when its feeder is cut off. Its order stays live until then. */
    private static final int TIMEOUT_MILLIS = 15_000;

    private final ShardClock clock;
    private List<RebateClaim> claims = List.of();

    RebateClaims(ShardClock clock) {
        this.clock = clock;
    }

    public boolean isEmpty() {
        return claims.isEmpty();
    }

    public List<RebateClaim> listClaims() {
        return claims;
    }

    public void addClaim(RebateClaim.Trade trade, long energyWh, long maxAmount) {
        List<RebateClaim> newClaims = new ArrayList<>(claims);
        newClaims.add(0, new RebateClaim(trade, energyWh, maxAmount, clock.getRealMillis() + TIMEOUT_MILLIS));
        claims = newClaims;
    }

    /** Ends the claims whose trade passes {@code filter}, without a payment. */
    public void cancelClaims(Predicate<RebateClaim.Trade> filter) {
        claims.stream().filter(claim -> filter.test(claim.getTrade())).forEach(RebateClaim::cancel);
    }

    /** Removes and returns the claims that have ended. Their due amounts must have been paid. */
    public List<RebateClaim> removeEndedClaims() {
        long nowMillis = clock.getRealMillis();
        List<RebateClaim> oldClaims = claims;
        claims = oldClaims.stream().filter(claim -> !claim.hasEnded(nowMillis)).toList();
        return oldClaims.stream().filter(claim -> claim.hasEnded(nowMillis)).toList();
    }

    long sumEnergyWh(long epochSlot, Direction direction) {
        long energyWh = 0;
        for (RebateClaim claim : claims) {
            energyWh += claim.isIn(epochSlot, direction) ? claim.getEnergyWh() : 0;
        }
        return energyWh;
    }

    /** Must precede the feeder's offers to {@code round}. It ends the claims whose shard no longer lies beyond the tranche of the level. */
    void beginRound(Round round, SupplyPosition position) {
        for (RebateClaim claim : claims) {
            long epochSlot = claim.getTrade().epochSlot();
            Direction direction = claim.getTrade().direction();
            if (position.hasSupply(epochSlot)
                    && direction.getSign() * position.getLoadWh(epochSlot)
                            > direction.getSign() * position.findLevelEdgeWh(epochSlot, direction, round)) {
                claim.setRoundCost(direction.getSign() * position.findLevelPrice(epochSlot, round));
            } else {
                claim.finish();
            }
        }
    }

    /**
     * Divides a committed transfer of {@code givenWh}, or of load taken if negative, between the claims. It is valued like a trade, so the
     * position must still have the load, and no longer the offer.
     */
    void addTransfer(long epochSlot, long givenWh, SupplyPosition position) {
        Direction direction = givenWh > 0 ? Direction.IMPORT : Direction.EXPORT;
        long startWh = 0;
        for (RebateClaim claim : claims) {
            if (givenWh != 0 && claim.isIn(epochSlot, direction)) {
                // An older claim gets no energy until the newer ones have ended.
                claim.setExpiryMillis(clock.getRealMillis() + TIMEOUT_MILLIS);
            }
            long endWh = Math.min(Math.abs(givenWh), startWh + claim.getEnergyWh());
            if (claim.isIn(epochSlot, direction) && endWh > startWh && position.hasSupply(epochSlot)) {
                claim.addMovedEnergy(
                        endWh - startWh,
                        position.computeAmount(epochSlot, direction.getOpposite(), startWh)
                                - position.computeAmount(epochSlot, direction.getOpposite(), endWh));
                startWh = endWh;
            }
        }
    }

    void readOrWriteFields(Codec codec) {
        claims = codec.readOrWriteList(claims, RebateClaim.BLANK, claim -> claim.readOrWriteFields(codec));
    }
}
