package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.change.ChangeLog;
import org.gridmarket.core.change.IssueTimes;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.pricing.Supply;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** What a market stores to order its operators' inputs. Trading does not read it. */
final class OperatorState {
    private static final int MAX_FILE_COUNT = 32;
    private static final long MIN_SKIPPED_VERSIONS = 1 << 20;

    private final Horizon horizon;
    private final ChangeLog changeLog = new ChangeLog();
    private final IssueTimes baseLoadTimes = new IssueTimes();
    private final IssueTimes supplyTimes = new IssueTimes();

    /** The last applied row of each recent file, the most recently used file last. */
    private List<FileRow> lastRows = new ArrayList<>(0);

    OperatorState(Horizon horizon) {
        this.horizon = horizon;
    }

    ChangeLog getChangeLog() {
        return changeLog;
    }

    /** Returns whether the market has applied {@code row} or a later row of its file. */
    boolean hasApplied(FileRow row) {
        return lastRows.stream().anyMatch(last -> last.fileHash() == row.fileHash() && last.number() >= row.number());
    }

    void recordRow(FileRow row) {
        if (!row.equals(FileRow.NONE)) {
            lastRows.removeIf(last -> last.fileHash() == row.fileHash());
            lastRows.add(row);
            if (lastRows.size() > MAX_FILE_COUNT) {
                lastRows.remove(0);
            }
        }
    }

    /** Returns whether the period at {@code startMillis} has a value that was issued after {@code publication}. */
    boolean hasLaterIssue(Operation.Publication publication, long startMillis) {
        return getIssueTimes(publication).hasLaterIssue(startMillis, computeIssuedMillis(publication));
    }

    /** Must follow the publication. An issue time is retained as long as its value, since an ended half hour still sets the load of a gap. */
    void recordIssueTimes(Operation.Publication publication, Capacity capacity) {
        setIssueTimes(getIssueTimes(publication), publication.listStartsMillis(), computeIssuedMillis(publication));
        baseLoadTimes.discardBefore(capacity.getFirstBaseLoadMillis());
        supplyTimes.discardBefore(horizon.getStartMillis(0));
    }

    private void setIssueTimes(IssueTimes times, List<Long> startsMillis, long issuedMillis) {
        long periodMillis = times == baseLoadTimes ? BaseLoad.PERIOD_MILLIS : horizon.getSlotSeconds() * 1000L;
        for (long startMillis : startsMillis) {
            times.setIssueTime(startMillis, startMillis + periodMillis, issuedMillis);
        }
    }

    private IssueTimes getIssueTimes(Operation.Publication publication) {
        return publication instanceof Operation.SetBaseLoad ? baseLoadTimes : supplyTimes;
    }

    /** A time in the future would block every correction until then. */
    private long computeIssuedMillis(Operation.Publication publication) {
        return publication.issuedMillis() == Operation.Publication.UPLOAD_TIME
                ? computeUploadMillis()
                : Math.min(publication.issuedMillis(), computeUploadMillis());
    }

    private long computeUploadMillis() {
        return Operation.Publication.toUploadMillis(horizon.getClock().getMarketMillis());
    }

    /**
     * Outdates the versions that lost log entries may have issued. Market time exceeds those of earlier recoveries that were
     * themselves lost, and stays exact as a JSON number.
     */
    void skipVersions(Capacity capacity) {
        capacity.raiseVersion(Math.max(
                capacity.getRequestedVersion() + MIN_SKIPPED_VERSIONS,
                horizon.getClock().getMarketMillis()));
        changeLog.outdateVersionsBefore(capacity.getRequestedVersion());
    }

    /** Gives the stored values of an earlier release the latest issue time that they can have, and outdates its versions. */
    void completeUpgrade(Capacity capacity, Supply supply) {
        setIssueTimes(baseLoadTimes, capacity.listBaseLoadStartsMillis(), computeUploadMillis());
        setIssueTimes(supplyTimes, supply.listStartsMillis(), computeUploadMillis());
        changeLog.outdateVersionsBefore(capacity.getRequestedVersion());
    }

    /** Does the same for the ended half hours whose issue times a format before version 5 has discarded. */
    void restoreEndedIssueTimes(Capacity capacity) {
        List<Long> startsMillis = capacity.listBaseLoadStartsMillis().stream()
                .filter(millis -> !baseLoadTimes.hasLaterIssue(millis, Operation.Publication.INITIAL_TIME))
                .toList();
        setIssueTimes(baseLoadTimes, startsMillis, computeUploadMillis());
    }

    long getAllocatedBytes() {
        return changeLog.getAllocatedBytes() + baseLoadTimes.getAllocatedBytes() + supplyTimes.getAllocatedBytes();
    }

    void readOrWriteFields(Codec codec) {
        changeLog.readOrWriteFields(codec);
        baseLoadTimes.readOrWriteFields(codec);
        supplyTimes.readOrWriteFields(codec);
        lastRows = codec.readOrWriteList(
                lastRows,
                FileRow.NONE,
                row -> new FileRow(codec.readOrWriteField(row.fileHash()), codec.readOrWriteField(row.number())));
    }
}
