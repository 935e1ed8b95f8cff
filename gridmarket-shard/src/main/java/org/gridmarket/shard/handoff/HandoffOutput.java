package org.gridmarket.shard.handoff;

import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.protocol.v1.log.StatementBlock;

/** The shard's history, as a handoff writes to it. */
public interface HandoffOutput {
    long getHistoryPosition();

    /** Returns the end of the history as the low bits of the position that clients see. */
    long getShiftedHistoryOffset();

    /** Appends an event that another shard emitted, and returns its position. */
    long onCopiedEvent(long previousPosition, byte[] event);

    /** Appends a statement block of another shard, and returns its position. */
    long onCopiedBlock(long previousPosition, StatementBlock block);

    void onMove(MoveRecord record);

    /** Declares that the shard has skipped {@code versionCount} quote versions. */
    void onRecovery(long versionCount);

    void onSettled(SettlementRow row);

    /** Declares the sum of postings whose entries the shard has lost. */
    void onRecoveredPostings(SettlementRow row);

    /** Appends the rows settled so far, and returns the time before which the history covers the slots. */
    long flushSettlement();

    /** Declares that the histories cover the slots that start before {@code millis}, for every market here. */
    void raiseSettledBeforeMillis(long millis);
}
