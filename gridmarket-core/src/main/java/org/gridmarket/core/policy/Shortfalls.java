package org.gridmarket.core.policy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;

/** The unserved share of demand, for each home and as the mean of each service level and direction on the feeder. */
final class Shortfalls {
    /** The means predict tonight's shortage, so they forget faster than a home's account. */
    private static final int LEVEL_RETENTION_PERCENT = 75;

    /** Every home's history includes this much demand at its level's mean shortfall, so a new home starts there. */
    private static final int PRIOR_WH = 2000;

    private final OrderTable orders;
    private final HomeAccounts accounts;

    // By Summary.Header.toGroup.
    private long[] groupDemandWh = new long[Summary.Header.GROUP_COUNT];
    private long[] groupUnservedWh = new long[Summary.Header.GROUP_COUNT];
    private final int[] groupShortfallsPpm = new int[Summary.Header.GROUP_COUNT];

    Shortfalls(OrderTable orders, HomeAccounts accounts) {
        this.orders = orders;
        this.accounts = accounts;
    }

    int getLevelShortfallPpm(int order) {
        return groupShortfallsPpm[getGroup(order)];
    }

    private int getGroup(int order) {
        return Summary.Header.toGroup(orders.getDirection(order), orders.getLevel(order));
    }

    /** Returns the shortfall that the order's home would have with the added energies. */
    long computeHomeShortfallPpm(int order, long addedDemandWh, long addedUnservedWh) {
        int home = orders.getHome(order);
        Direction direction = orders.getDirection(order);
        long priorUnservedWh = (long) PRIOR_WH * getLevelShortfallPpm(order) / IntegerMath.PPM;
        long unservedWh = accounts.getUnservedWh(home, direction) + priorUnservedWh + addedUnservedWh;
        long demandWh = accounts.getDemandWh(home, direction) + PRIOR_WH + addedDemandWh;
        return IntegerMath.clamp(
                IntegerMath.scale(unservedWh, IntegerMath.PPM, demandWh), -IntegerMath.PPM, IntegerMath.PPM);
    }

    void recordFinishedOrder(int order, long demandWh, long unservedWh) {
        accounts.recordDemand(orders.getHome(order), orders.getDirection(order), demandWh, unservedWh);
        int group = getGroup(order);
        groupDemandWh[group] += demandWh;
        groupUnservedWh[group] += unservedWh;
        groupShortfallsPpm[group] = computeGroupShortfallPpm(group);
    }

    private int computeGroupShortfallPpm(int group) {
        return IntegerMath.toSharePpm(groupUnservedWh[group], groupDemandWh[group]);
    }

    void applyDailyDecay() {
        accounts.applyDailyDecay();
        for (long[] totalsWh : List.of(groupDemandWh, groupUnservedWh)) {
            Arrays.setAll(totalsWh, group -> totalsWh[group] * LEVEL_RETENTION_PERCENT / 100);
        }
        Arrays.setAll(groupShortfallsPpm, this::computeGroupShortfallPpm);
    }

    void report(Link link) {
        for (int group = 0; group < Summary.Header.GROUP_COUNT; group++) {
            link.setOutgoingHeader(Summary.Header.DEMAND_WH + group, groupDemandWh[group]);
            link.setOutgoingHeader(Summary.Header.UNSERVED_WH + group, groupUnservedWh[group]);
        }
    }

    void readOrWriteFields(Codec codec) {
        groupDemandWh = codec.readOrWriteField(groupDemandWh);
        groupUnservedWh = codec.readOrWriteField(groupUnservedWh);
        Arrays.setAll(groupShortfallsPpm, this::computeGroupShortfallPpm);
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, groupShortfallsPpm);
    }
}
