package org.gridmarket.core.supply;

import org.gridmarket.core.network.Direction;

/** The energy costs of a feeder's next trades in one row, by which an order compares its slots. Energies count from the present net import. */
public final class MarginalCosts {
    private final SliceEdges edges;
    private final int sign;
    private final long netWh;
    private final int quotedPrice;

    MarginalCosts(SliceEdges edges, Direction direction, long netWh, int quotedPrice) {
        this.edges = edges;
        this.netWh = netWh;
        this.quotedPrice = quotedPrice;
        sign = direction.getSign();
    }

    /** Returns the energy at which the tranche of the Wh after {@code tradedWh} ends. */
    public long findTrancheEndWh(long tradedWh) {
        return sign * (edges.getEndWh(edges.findTranche(netWh + sign * tradedWh)) - netWh);
    }

    /** Returns by how much the mean cost of the energy from {@code startWh} to {@code endWh} exceeds the quoted one. */
    public int computeSlippage(long startWh, long endWh) {
        return (int) (edges.computeAmount(netWh + sign * startWh, endWh - startWh) / (endWh - startWh))
                - sign * quotedPrice;
    }

    /** Returns how much of {@code energyWh} costs at most {@code maxSlippage} more than quoted. */
    public long limitBySlippage(long energyWh, long maxSlippage) {
        long endWh = 0;
        while (endWh < energyWh && computeSlippage(endWh, endWh + 1) <= maxSlippage) {
            endWh = findTrancheEndWh(endWh);
        }
        return Math.min(endWh, energyWh);
    }
}
