package org.gridmarket.core.policy;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.migration.LegacyTables;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.HomeRow;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.PackedMap;
import org.gridmarket.core.state.Table;

/** All that the policy remembers of each home, in its {@link HomeRow}. Buys and sells are kept apart. */
final class HomeAccounts {
    private static final int DAILY_RETENTION_PERCENT = 99;

    /** Recent demand sums to four days' demand, so homes that enrolled at different times soon compare. */
    private static final int RECENT_RETENTION_PERCENT = 75;

    /** The first three columns are each followed by their counterpart for export. */
    private static final class Column {
        static final int DEMAND_WH = HomeRow.ACCOUNTS;
        static final int UNSERVED_WH = HomeRow.ACCOUNTS + 2;
        static final int RECENT_WH = HomeRow.ACCOUNTS + 4;
        static final int TYPICAL_DAILY_KWH = HomeRow.ACCOUNTS + 6;
        static final int UNEARNED_WH = HomeRow.ACCOUNTS + 7;

        private Column() {}
    }

    private final Table homes;

    /** For each home without a row, unless its accounts are empty: {@link #decayCount} when it lost its row, and the accounts then. */
    private final PackedMap archivedAccountsByHomeId = new PackedMap();

    private int decayCount;

    HomeAccounts(Table homes) {
        this.homes = homes;
    }

    Table getHomes() {
        return homes;
    }

    int getHomeCount() {
        return homes.getRowCount();
    }

    long getDemandWh(int home, Direction direction) {
        return homes.get(home, Column.DEMAND_WH + direction.getIndex());
    }

    long getUnservedWh(int home, Direction direction) {
        return homes.get(home, Column.UNSERVED_WH + direction.getIndex());
    }

    long getRecentWh(int home, Direction direction) {
        return homes.get(home, Column.RECENT_WH + direction.getIndex());
    }

    long getTypicalDailyKwh(int home) {
        return homes.get(home, Column.TYPICAL_DAILY_KWH);
    }

    void addTypicalDailyKwh(int home, long energyKwh) {
        homes.add(home, Column.TYPICAL_DAILY_KWH, (int) energyKwh);
    }

    long getUnearnedWh(int home) {
        return homes.get(home, Column.UNEARNED_WH);
    }

    void setUnearnedWh(int home, long energyWh) {
        homes.set(home, Column.UNEARNED_WH, IntegerMath.saturate(energyWh));
    }

    /** Records a finished order. */
    void recordDemand(int home, Direction direction, long demandWh, long unservedWh) {
        long totalDemandWh = getDemandWh(home, direction) + demandWh;
        // Halving both keeps the share and avoids overflow.
        int shift = totalDemandWh > Integer.MAX_VALUE ? 1 : 0;
        setEnergy(home, Column.DEMAND_WH, direction, totalDemandWh >> shift);
        setEnergy(home, Column.UNSERVED_WH, direction, (getUnservedWh(home, direction) + unservedWh) >> shift);
        setEnergy(home, Column.RECENT_WH, direction, getRecentWh(home, direction) + demandWh);
    }

    /** Takes {@code penaltyWh} off the home's unserved energy, which may become negative. */
    void applyPenalty(int home, Direction direction, long penaltyWh) {
        setEnergy(home, Column.UNSERVED_WH, direction, getUnservedWh(home, direction) - penaltyWh);
    }

    private void setEnergy(int home, int column, Direction direction, long energyWh) {
        homes.set(home, column + direction.getIndex(), IntegerMath.saturate(energyWh));
    }

    void applyDailyDecay() {
        decayCount++;
        for (int home = 0; home < homes.getRowCount(); home++) {
            applyDailyDecay(home);
        }
    }

    private void applyDailyDecay(int home) {
        for (int column = Column.DEMAND_WH; column < Column.TYPICAL_DAILY_KWH; column++) {
            long percent = column < Column.RECENT_WH ? DAILY_RETENTION_PERCENT : RECENT_RETENTION_PERCENT;
            homes.set(home, column, (int) (homes.get(home, column) * percent / 100));
        }
    }

    void archiveHome(int home, String homeId) {
        if (streamColumns().anyMatch(column -> homes.get(home, column) != 0)) {
            Codec writer = Codec.createWriter();
            writer.readOrWriteField(decayCount);
            streamColumns().forEach(column -> writer.readOrWriteField(homes.get(home, column)));
            archivedAccountsByHomeId.put(homeId, writer.drainToArray());
        }
        homes.clearRow(home);
    }

    void unarchiveHome(int home, String homeId) {
        byte[] bytes = archivedAccountsByHomeId.remove(homeId);
        if (bytes != null) {
            Codec reader = Codec.createReader(ByteBuffer.wrap(bytes));
            int missedCount = decayCount - reader.readOrWriteField(0);
            streamColumns().forEach(column -> homes.set(home, column, reader.readOrWriteField(0)));
            IntStream.range(0, missedCount).forEach(day -> applyDailyDecay(home));
        }
    }

    private static IntStream streamColumns() {
        return IntStream.range(HomeRow.ACCOUNTS, HomeRow.ACCOUNTS + HomeRow.ACCOUNT_COUNT);
    }

    long getArchivedBytes() {
        return archivedAccountsByHomeId.getAllocatedBytes();
    }

    /** Must follow the reading of the orders, which includes the accounts from format version 4 on. */
    void readOrWriteFields(Codec codec) {
        if (!codec.hasFieldsOf(4)) {
            LegacyTables.readColumns(codec, homes, HomeRow.ACCOUNTS, HomeRow.ACCOUNT_COUNT);
        }
        if (codec.hasFieldsOf(5)) {
            decayCount = codec.readOrWriteField(decayCount);
            archivedAccountsByHomeId.readOrWriteFields(codec);
        }
    }
}
