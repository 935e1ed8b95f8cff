package org.gridmarket.core.supply;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.network.Direction;

/** The net imports at which a feeder's trades in one direction change tranche. The slot must have supply. */
final class SliceEdges {
    private final SupplyCurves curves;
    private final int firstTranche;
    private final int sign;

    /** In ascending order. */
    private final long[] edgesWh;

    /** Rounds move each edge by itself. Where {@code positionOfEdge} does not ascend, the worse tranche applies. */
    SliceEdges(SupplyCurves curves, long epochSlot, Direction direction, IntToLongFunction positionOfEdge) {
        this.curves = curves;
        firstTranche = curves.getFirstTranche(epochSlot);
        sign = direction.getSign();
        edgesWh = new long[curves.countTranches(epochSlot) - 1];
        Arrays.setAll(edgesWh, positionOfEdge);
        if (direction == Direction.IMPORT) {
            for (int edge = edgesWh.length - 2; edge >= 0; edge--) {
                edgesWh[edge] = Math.min(edgesWh[edge], edgesWh[edge + 1]);
            }
        } else {
            for (int edge = 1; edge < edgesWh.length; edge++) {
                edgesWh[edge] = Math.max(edgesWh[edge], edgesWh[edge - 1]);
            }
        }
    }

    /** Returns these edges in {@code direction}, with those of the whole curve wherever they leave more than rounding beyond them. */
    SliceEdges extendTo(SupplierPayment payment, Direction direction) {
        return new SliceEdges(curves, payment.epochSlot(), direction, edge -> {
            long treeEdgeWh = payment.getPositionWh(edge);
            return sign * (treeEdgeWh - edgesWh[edge])
                            > payment.signal().round().roundingWh()
                    ? treeEdgeWh
                    : edgesWh[edge];
        });
    }

    /** Returns the tranche of the next Wh at {@code netWh}. */
    int findTranche(long netWh) {
        int edge = 0;
        while (edge < edgesWh.length && edgesWh[edge] <= netWh + Math.min(0, sign)) {
            edge++;
        }
        return firstTranche + edge;
    }

    int findPrice(long netWh) {
        return curves.getPrice(findTranche(netWh));
    }

    /** Returns the net import at which further trades leave {@code tranche}. */
    long getEndWh(int tranche) {
        int edge = tranche - firstTranche + Math.min(0, sign);
        return edge < 0 || edge == edgesWh.length ? sign * SupplyCurves.UNBOUNDED_WH : edgesWh[edge];
    }

    /** Returns what a device pays for {@code energyWh} at {@code netWh}. */
    long computeAmount(long netWh, long energyWh) {
        long amount = 0;
        long pricedWh = 0;
        for (int tranche = findTranche(netWh); pricedWh < energyWh; tranche += sign) {
            long endWh = Math.min(energyWh, sign * (getEndWh(tranche) - netWh));
            amount += sign * (endWh - pricedWh) * curves.getPrice(tranche);
            pricedWh = endWh;
        }
        return amount;
    }
}
