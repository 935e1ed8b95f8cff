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

    public RebateClaim addClaim(RebateClaim.Trade trade, EnergyPricer.Excess excess, long maxAmount) {
        RebateClaim claim =
                new RebateClaim(trade, excess.energyWh(), maxAmount, clock.getRealMillis() + TIMEOUT_MILLIS);
        claim.setRound(excess.round());
        List<RebateClaim> newClaims = new ArrayList<>(claims);
        newClaims.add(0, claim);
        claims = newClaims;
        return claim;
    }

    /** Ends the claims whose trade passes {@code filter}, without a payment. */
    public void cancelClaims(Predicate<RebateClaim.Trade> filter) {
        claims.stream().filter(claim -> filter.test(claim.getTrade())).forEach(RebateClaim::cancel);
    }

    /** Removes and returns the claims that have ended. Their due amounts must have been paid. */
    public List<RebateClaim> removeEndedClaims() {
        // No round could run in a jump.
        long nowMillis = clock.getMillisSinceJump() < TIMEOUT_MILLIS ? Long.MIN_VALUE : clock.getRealMillis();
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

    /** Must precede the feeder's offers to {@code round}. */
    void beginRound(Round round, SupplyPosition position) {
        claims.forEach(claim -> claim.beginRound(round, position));
    }

    /**
     * Divides a committed transfer of {@code givenWh}, or of load taken if negative, between the claims. It is valued like a trade, so the
     * position must still have the load, and no longer the offer.
     *
     * @param hasOfferShare whether the position has the share that it had at the offer
     */
    void addTransfer(long epochSlot, long givenWh, SupplyPosition position, boolean hasOfferShare) {
        Direction direction = givenWh > 0 ? Direction.IMPORT : Direction.EXPORT;
        long startWh = 0;
        for (RebateClaim claim : claims) {
            if (givenWh != 0 && claim.isIn(epochSlot, direction) && position.hasSupply(epochSlot)) {
                // An older claim gets no energy until the newer ones have ended.
                claim.setExpiryMillis(clock.getRealMillis() + TIMEOUT_MILLIS);
                if (!hasOfferShare) {
                    claim.clearOfferLoad();
                }
                startWh = claim.addTransfer(startWh, Math.abs(givenWh), position);
            }
        }
    }

    void readOrWriteFields(Codec codec) {
        claims = codec.readOrWriteList(claims, RebateClaim.BLANK, claim -> claim.readOrWriteFields(codec));
    }
}
