package org.gridmarket.core.allowance;

import org.gridmarket.core.network.Direction;
import org.gridmarket.core.time.Horizon;

/** Writes and reads {@link Summary.Header#PRESENT_IMPORT_WATTS}. The reader's running slot may differ from the writer's. */
public final class PresentFlows {
    private PresentFlows() {}

    /** Reports the import of the running and the next slot on {@code link}, which leads to the parent. */
    public static void writeHeader(Link link, Horizon horizon, long runningWatts, long nextWatts) {
        link.setOutgoingHeader(Summary.Header.PRESENT_EPOCH_SLOT, horizon.toEpochSlot(0));
        link.setOutgoingHeader(Summary.Header.PRESENT_IMPORT_WATTS, runningWatts);
        link.setOutgoingHeader(Summary.Header.PRESENT_IMPORT_WATTS + 1, nextWatts);
    }

    /** Returns the import in {@code slot} by the summary that {@code link} has received, or its position if it has none for that slot. */
    public static long readIncoming(Link link, Horizon horizon, int slot) {
        int field = findField(link.getIncomingHeader(Summary.Header.PRESENT_EPOCH_SLOT), horizon.toEpochSlot(slot));
        return field < 0
                ? link.getIncoming(Horizon.toRow(slot, Direction.IMPORT), Summary.POSITION)
                : link.getIncomingHeader(field);
    }

    /** Does the same for the summary that {@code link} sends. */
    public static long readOutgoing(Link link, Horizon horizon, int slot) {
        int field = findField(link.getOutgoingHeader(Summary.Header.PRESENT_EPOCH_SLOT), horizon.toEpochSlot(slot));
        return field < 0
                ? link.getOutgoing(Horizon.toRow(slot, Direction.IMPORT), Summary.POSITION)
                : link.getOutgoingHeader(field);
    }

    private static int findField(long firstEpochSlot, long epochSlot) {
        long index = epochSlot - firstEpochSlot;
        return index == 0 || index == 1 ? Summary.Header.PRESENT_IMPORT_WATTS + (int) index : -1;
    }
}
