package org.gridmarket.core.fairness;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;

/** The decaying demand and unserved energy of a feeder's homes, and their totals by service level. */
public final class ShortfallHistory {
    /** Each column is followed by its counterpart for export. */
    private static final int DEMAND_WH = 0;

    private static final int UNSERVED_WH = 2;
    private static final int COLUMN_COUNT = 4;

    /** The totals by group predict tonight's shortage, so they forget faster than a home's history. */
    private static final int GROUP_RETENTION_PERMILLE = 750;

    private final Table homes = new Table(0, COLUMN_COUNT);
    private long[] groupDemandWh = new long[Summary.Header.GROUP_COUNT];
    private long[] groupUnservedWh = new long[Summary.Header.GROUP_COUNT];

    public void addHome() {
        homes.appendRow();
    }

    int getDemandWh(int home, Direction direction) {
        return homes.get(home, DEMAND_WH + direction.getIndex());
    }

    int getUnservedWh(int home, Direction direction) {
        return homes.get(home, UNSERVED_WH + direction.getIndex());
    }

    /** Records a finished order. */
    public void record(int home, Direction direction, int level, long servedWh, long unservedWh) {
        long homeDemandWh = getDemandWh(home, direction) + servedWh + unservedWh;
        long homeUnservedWh = getUnservedWh(home, direction) + unservedWh;
        // Halving both keeps the share and avoids overflow.
        int shift = homeDemandWh > Integer.MAX_VALUE ? 1 : 0;
        homes.set(home, DEMAND_WH + direction.getIndex(), (int) (homeDemandWh >> shift));
        homes.set(home, UNSERVED_WH + direction.getIndex(), (int) (homeUnservedWh >> shift));
        int group = Summary.Header.toGroup(direction, level);
        groupDemandWh[group] += servedWh + unservedWh;
        groupUnservedWh[group] += unservedWh;
    }

    /** Takes {@code penaltyWh} off the home's unserved energy, which may become negative. */
    void applyPenalty(int home, Direction direction, long penaltyWh) {
        homes.set(
                home,
                UNSERVED_WH + direction.getIndex(),
                IntegerMath.saturate(getUnservedWh(home, direction) - penaltyWh));
    }

    /** Applies one day's decay, of which {@code decayPermille} is the homes'. */
    public void decay(int decayPermille) {
        long keptPermille = (long) IntegerMath.PERMILLE - decayPermille;
        for (int home = 0; home < homes.getRowCount(); home++) {
            for (int column = 0; column < COLUMN_COUNT; column++) {
                homes.set(home, column, (int) (homes.get(home, column) * keptPermille / IntegerMath.PERMILLE));
            }
        }
        for (long[] totalsWh : List.of(groupDemandWh, groupUnservedWh)) {
            Arrays.setAll(totalsWh, group -> totalsWh[group] * GROUP_RETENTION_PERMILLE / IntegerMath.PERMILLE);
        }
    }

    /** Writes the totals to the summary for the parent. */
    public void report(Link link) {
        for (int group = 0; group < Summary.Header.GROUP_COUNT; group++) {
            link.setOutgoingHeader(Summary.Header.DEMAND_WH + group, groupDemandWh[group]);
            link.setOutgoingHeader(Summary.Header.UNSERVED_WH + group, groupUnservedWh[group]);
        }
    }

    public int prefetchHome(int home) {
        return homes.get(home, 0);
    }

    public int prefetchAll() {
        return homes.prefetchAll();
    }

    public void transfer(Codec codec) {
        homes.transfer(codec);
        groupDemandWh = codec.transfer(groupDemandWh);
        groupUnservedWh = codec.transfer(groupUnservedWh);
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, homes);
    }
}
