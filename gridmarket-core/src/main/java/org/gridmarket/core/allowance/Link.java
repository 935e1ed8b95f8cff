package org.gridmarket.core.allowance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.migration.LegacyEdgeShifts;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.migration.LegacyTables;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.PackedTable;
import org.gridmarket.core.state.RowStore;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.time.TickPace;
import org.jspecify.annotations.Nullable;

/**
 * One end of the connection between a market and its parent. It mirrors this end's table to the peer and holds the
 * mirror of the peer's table.
 *
 * <p>An {@link Update} carries every row that changed since the last acknowledged version, and an update older than the
 * latest one is ignored. A mirror therefore always equals a state that the peer really had, whichever messages are lost,
 * repeated, delayed or reordered.
 */
public final class Link {

    /** The age at which a summary earns no new grant, and a silent parent counts as cut off, at the shortest heartbeat. */
    public static final int MAX_AGE_MILLIS = 1500;

    private static final int HEARTBEAT_MILLIS = 500;
    private static final int MAX_HEARTBEATS_PER_PARENT_AND_SECOND = 3000;
    private static final int MAX_PACKED_SLOT_SECONDS = 300;

    /** The cost of one row of an update to both ends, in the {@linkplain TickPace#getPromptBudget prompt budget}. */
    public static final int ROW_UNITS = 2;

    /** An update to a remote peer is encoded, sent, logged and decoded. */
    private static final int REMOTE_UPDATE_UNITS = 10;

    private static final int REMOTE_CURVES_UNITS = 100;

    private String peerId;
    private final boolean toParent;
    private final Horizon horizon;
    private final RowStore outgoing;
    private final RowStore incoming;
    private final LinkRecovery recovery;

    /** For each outgoing row, the version of the first update that carries its latest change. */
    private final Table changeVersions;

    /** A superset of the rows with an unacknowledged change. */
    private final BitSet changedRows = new BitSet();

    private long[] outgoingHeader;
    private long[] incomingHeader;
    private Forecast outgoingForecast = Forecast.EMPTY;
    private Forecast incomingForecast = Forecast.EMPTY;
    private long forecastChangeVersion;

    /** While the peer has not acknowledged {@link #outgoingForecast}, the last one that it has. */
    private Forecast acknowledgedForecast = Forecast.EMPTY;

    /** The curves and the signal that a parent sends, or that a child has received. */
    private SupplyCurves curves = SupplyCurves.EMPTY;

    private SupplySignal supplySignal = SupplySignal.NONE;

    /** The report that a child sends, or that a parent has received. */
    private final LegacyEdgeShifts legacyShifts = new LegacyEdgeShifts();

    private SupplyReport supplyReport = SupplyReport.NONE;

    /** As {@link #curves} and {@link #supplyReport}, these travel downward and upward. */
    private CurvePeriods periods = CurvePeriods.NONE;

    private PeriodReport periodReport = PeriodReport.NONE;
    private long periodChangeVersion;
    private long curvesChangeVersion;
    private long supplyChangeVersion;
    private ReliefMessage outgoingRelief = ReliefMessage.EMPTY;
    private ReliefMessage incomingRelief = ReliefMessage.EMPTY;
    private long reliefChangeVersion;
    private OffsetMargins outgoingMargins = OffsetMargins.NONE;
    private OffsetMargins incomingMargins = OffsetMargins.NONE;
    private long marginsChangeVersion;
    private long lastChangeVersion = 1;
    private long sentVersion;
    private long acknowledgedVersion;
    private long receivedVersion;
    private long sentMillis;
    private long receivedMillis;
    private long peerStampMillis;
    private long echoedMillis;
    private long peerStartSecond;
    private int heartbeatMillis = HEARTBEAT_MILLIS;
    private boolean acknowledgementDue;

    /** Delivers to a peer on the same shard. It follows from placement, so it is not part of the state. */
    private @Nullable Consumer<Update> localPeer;

    /** Whether that peer is a feeder, which can fetch its signal. */
    private boolean isPeerLocalFeeder;

    /** The rows that the parent's end marks as prompt in its updates. The parent owns and stores them. */
    private BitSet promptRows = Update.NO_ROWS;

    private Link(String peerId, Horizon horizon, boolean toParent) {
        this.peerId = peerId;
        this.horizon = horizon;
        this.toParent = toParent;
        RowStore summaries = createSummaryStore(horizon, Summary.COLUMN_COUNT);
        RowStore signals = new Table(horizon.getRowCount(), Signal.COLUMN_COUNT);
        outgoing = toParent ? summaries : signals;
        incoming = toParent ? signals : summaries;
        outgoingHeader = new long[toParent ? Summary.Header.LENGTH : Signal.Header.LENGTH];
        incomingHeader = new long[toParent ? Signal.Header.LENGTH : Summary.Header.LENGTH];
        changeVersions = new Table(horizon.getRowCount(), 2);
        recovery = new LinkRecovery(outgoing, incoming, toParent);
    }

    /** Packing halves a market's memory but doubles a parent's reading time; see journal/wide-parents.md. */
    private static RowStore createSummaryStore(Horizon horizon, int columnCount) {
        return horizon.getSlotSeconds() <= MAX_PACKED_SLOT_SECONDS
                ? new PackedTable(horizon.getRowCount(), columnCount, Horizon.ROWS_PER_SLOT)
                : new Table(horizon.getRowCount(), columnCount);
    }

    static Link createToParent(String parentId, Horizon horizon) {
        return new Link(parentId, horizon, true);
    }

    public static Link createToChild(String childId, Horizon horizon) {
        return new Link(childId, horizon, false);
    }

    public String getPeerId() {
        return peerId;
    }

    void setPeerId(String newPeerId) {
        peerId = newPeerId;
    }

    public void setLocalPeer(@Nullable Consumer<Update> localPeer, boolean isFeeder) {
        this.localPeer = localPeer;
        isPeerLocalFeeder = localPeer != null && isFeeder;
    }

    public void setPromptRows(BitSet promptRows) {
        this.promptRows = promptRows;
    }

    /** Returns whether the unsent changes can wait until the child fetches them. */
    public boolean canDeferUpdate() {
        // Open offers worsen the prices of the whole shard, and new supply curves belong in the next quote.
        return isPeerLocalFeeder
                && supplyChangeVersion <= sentVersion
                && curvesChangeVersion <= sentVersion
                && canSendBetweenTicks()
                && !changedRows.intersects(promptRows);
    }

    /** Returns whether the next {@link #flush} cannot wait without making the link stale, or delaying a recovery. */
    public boolean isUpdateOverdue() {
        return !canSendBetweenTicks()
                || (isRemote()
                        && horizon.getClock().getRealMillis() - sentMillis
                                >= heartbeatMillis - ShardClock.TICK_MILLIS / 2);
    }

    /** Returns the cost of the unsent changes, in the unit of {@link #ROW_UNITS}. */
    public int estimateUpdateUnits() {
        int remoteUnits = REMOTE_UPDATE_UNITS + (curvesChangeVersion > sentVersion ? REMOTE_CURVES_UNITS : 0);
        return hasUnsentChanges() ? ROW_UNITS * changedRows.cardinality() + (isRemote() ? remoteUnits : 0) : 0;
    }

    /** The first update and a recovery are left to ticks. */
    public boolean canSendBetweenTicks() {
        return hasSent() && !isRecovering() && !isPeerRecovering();
    }

    /** Returns the mirror of the peer's table, for reading. */
    public RowStore getIncomingRows() {
        return incoming;
    }

    public int getIncoming(int row, int column) {
        return incoming.get(row, column);
    }

    public long getIncomingLong(int row, int column) {
        return incoming.getLong(row, column);
    }

    public long getIncomingHeader(int field) {
        return incomingHeader[field];
    }

    public Forecast getIncomingForecast() {
        return incomingForecast;
    }

    /** Writes the mirror of a root, which has no parent, and returns whether the value changed. */
    boolean setIncoming(int row, int column, int value) {
        boolean changed = incoming.get(row, column) != value;
        incoming.set(row, column, value);
        return changed;
    }

    public int getOutgoing(int row, int column) {
        return outgoing.get(row, column);
    }

    public long getOutgoingLong(int row, int column) {
        return outgoing.getLong(row, column);
    }

    public long getOutgoingHeader(int field) {
        return outgoingHeader[field];
    }

    public void setOutgoing(int row, int column, int value) {
        if (outgoing.get(row, column) != value) {
            outgoing.set(row, column, value);
            markRowChanged(row);
        }
    }

    /** Sets the first columns of {@code row} to {@code columns}, saturated to ints. {@code values} is scratch space for one row. */
    void setOutgoingRow(int row, long[] columns, int[] values) {
        outgoing.copyRowTo(row, values, 0);
        for (int column = 0; column < columns.length; column++) {
            values[column] = IntegerMath.saturate(columns[column]);
        }
        if (!outgoing.isRowEqual(row, values, 0)) {
            outgoing.copyRowFrom(row, values, 0);
            markRowChanged(row);
        }
    }

    /** Sets a cell to the version of the next update, which no sent update has had, even before a recovery. */
    public void stampOutgoing(int row, int column) {
        setOutgoing(row, column, (int) (sentVersion + 1));
    }

    public void addOutgoingLong(int row, int column, long increment) {
        outgoing.addLong(row, column, increment);
        markRowChanged(row);
    }

    public void setOutgoingHeader(int field, long value) {
        if (outgoingHeader[field] != value) {
            outgoingHeader[field] = value;
            markChanged();
        }
    }

    public Forecast getOutgoingForecast() {
        return outgoingForecast;
    }

    public long estimateForecastBytes() {
        return outgoingForecast.estimateOwnerBytes() + incomingForecast.getAllocatedBytes();
    }

    boolean hasUnacknowledgedForecast() {
        return forecastChangeVersion > acknowledgedVersion;
    }

    /** Returns the rise of the base flow in {@code row} that the peer may not have received, or 0. */
    long getUnacknowledgedBaseWatts(int row) {
        if (!hasUnacknowledgedForecast()) {
            return 0;
        }
        long millis = horizon.getStartMillis(Horizon.toSlot(row));
        Direction direction = Horizon.toDirection(row);
        return Math.max(
                0,
                outgoingForecast.getFlowWatts(millis, direction)
                        - acknowledgedForecast.getFlowWatts(millis, direction));
    }

    public void setOutgoingForecast(Forecast forecast) {
        acknowledgedForecast = hasUnacknowledgedForecast() ? acknowledgedForecast : outgoingForecast;
        outgoingForecast = forecast;
        forecastChangeVersion = markChanged();
    }

    /** Sets {@link Summary.Header#UNCONFIRMED}, and returns whether it changed. The parent then needs the forecast again. */
    public boolean reportUnconfirmed(int value) {
        boolean changed = outgoingHeader[Summary.Header.UNCONFIRMED] != value;
        if (changed) {
            outgoingHeader[Summary.Header.UNCONFIRMED] = value;
            setOutgoingForecast(outgoingForecast);
        }
        return changed;
    }

    /** Adds a feeder that joins the child's subtree, or with a {@code sign} of -1 leaves it, to a forecast that the child's next one may only widen. */
    public void shiftIncomingForecast(Forecast feederForecast, int sign) {
        incomingForecast = sign > 0 ? incomingForecast.plus(feederForecast) : incomingForecast.minus(feederForecast);
    }

    public SupplyCurves getCurves() {
        return curves;
    }

    /** Equal curves replace the old ones too, so that the markets of a shard share one instance after a restore. */
    public void setCurves(SupplyCurves newCurves) {
        curvesChangeVersion = curves.isEqualTo(newCurves) ? curvesChangeVersion : markChanged();
        curves = newCurves;
    }

    public SupplySignal getSupplySignal() {
        return supplySignal;
    }

    public void setSupplySignal(SupplySignal signal) {
        if (!supplySignal.equals(signal)) {
            supplySignal = signal;
            supplyChangeVersion = markChanged();
        }
    }

    /** Returns whether this end, which must be the child's, has yet to answer an open supply round. */
    public boolean hasSupplyRequest() {
        return supplySignal.round().open() && supplySignal.round().id() != supplyReport.roundId();
    }

    public SupplyReport getSupplyReport() {
        return supplyReport;
    }

    public void setSupplyReport(SupplyReport report) {
        if (!supplyReport.equals(report)) {
            supplyReport = report;
            supplyChangeVersion = markChanged();
        }
    }

    public CurvePeriods getPeriods() {
        return periods;
    }

    public void setPeriods(CurvePeriods newPeriods) {
        periodChangeVersion = periods.equals(newPeriods) ? periodChangeVersion : markChanged();
        periods = newPeriods;
    }

    public PeriodReport getPeriodReport() {
        return periodReport;
    }

    public void setPeriodReport(PeriodReport report) {
        if (!periodReport.equals(report)) {
            periodReport = report;
            periodChangeVersion = markChanged();
        }
    }

    public ReliefMessage getIncomingRelief() {
        return incomingRelief;
    }

    public ReliefMessage getOutgoingRelief() {
        return outgoingRelief;
    }

    /** Returns whether this end, which must be the child's, has yet to answer a step of a relief round. */
    public boolean hasReliefRequest() {
        return incomingRelief.call().sequence() != outgoingRelief.call().sequence();
    }

    /** Returns whether the peer had received the outgoing relief message when it sent its latest update. */
    public boolean isReliefAcknowledged() {
        return acknowledgedVersion >= reliefChangeVersion;
    }

    public void setOutgoingRelief(ReliefMessage relief) {
        if (!outgoingRelief.equals(relief)) {
            outgoingRelief = relief;
            reliefChangeVersion = markChanged();
        }
    }

    /** Sends a changed relief message without waiting for a tick. */
    public void flushRelief(BiConsumer<String, Update> network) {
        if (reliefChangeVersion > sentVersion && canSendBetweenTicks()) {
            flush(network);
        }
    }

    /** The peer gets {@code margin} no later than any allowance that this end grants or returns afterwards. */
    public void sendMargin(OffsetMargins.Entry margin) {
        if (margin.amount() != 0) {
            outgoingMargins = outgoingMargins.addEntry(margin, horizon.toRowId(0));
            marginsChangeVersion = markChanged();
        }
    }

    /** Must precede {@link #receive}. Returns the margins that are new in {@code update}, or none if either end may have lost totals. */
    public List<OffsetMargins.Entry> listNewMargins(Update update) {
        return update.margins == null
                        || update.version <= receivedVersion
                        || isRecovering()
                        || update.recoveryPhase != RecoveryPhase.NONE
                ? List.of()
                : update.margins.listChanges(incomingMargins);
    }

    private void markRowChanged(int row) {
        changeVersions.setLong(row, 0, markChanged());
        changedRows.set(row);
    }

    private long markChanged() {
        lastChangeVersion = sentVersion + 1;
        return lastChangeVersion;
    }

    public boolean hasSent() {
        return sentVersion > 0;
    }

    public boolean hasReceived() {
        return receivedVersion > 0;
    }

    /** Returns whether the peer's last update answers one that this end sent recently, by this end's clock. */
    public boolean isFresh() {
        return localPeer != null || horizon.getClock().getRealMillis() - echoedMillis <= getMaxAgeMillis();
    }

    /** Returns whether a request can expect a response. Unlike {@link #isFresh}, it stays true on an idle link with a long round trip. */
    public boolean isResponsive() {
        return isResponsiveWithout(0);
    }

    /** Like {@link #isResponsive}, but a jump of this shard's real time is no silence. It must decide nothing about headroom. */
    public boolean mayAnswer() {
        return isResponsiveWithout(horizon.getClock().getRecentJumpMillis());
    }

    private boolean isResponsiveWithout(long skippedMillis) {
        return isFresh()
                || (getSilenceMillis() - skippedMillis <= getMaxAgeMillis()
                        && horizon.getClock().getRealMillis() - skippedMillis - echoedMillis <= 2L * getMaxAgeMillis());
    }

    /** An echo can be one heartbeat of each end old. */
    public int getMaxAgeMillis() {
        return MAX_AGE_MILLIS + 2 * (heartbeatMillis - HEARTBEAT_MILLIS);
    }

    /** Lengthens the heartbeat of a parent's link, so that {@code childCount} unchanged links send at a bounded rate. */
    public void scaleHeartbeat(int childCount) {
        heartbeatMillis = (int) Math.max(HEARTBEAT_MILLIS, childCount * 1000L / MAX_HEARTBEATS_PER_PARENT_AND_SECOND);
    }

    public boolean isRemote() {
        return localPeer == null;
    }

    /** Returns the real time of the next heartbeat, retransmission or acknowledgement. */
    public long getNextSendMillis() {
        boolean settled = acknowledgedVersion >= lastChangeVersion
                && !acknowledgementDue
                && !isRecovering()
                && !isPeerRecovering();
        // Links that changed together would otherwise send all their heartbeats in one tick.
        int offsetMillis = heartbeatMillis == HEARTBEAT_MILLIS
                ? 0
                : Math.floorMod(Hashing.combine(sentVersion, peerId.hashCode()), heartbeatMillis / 2);
        int intervalMillis = settled ? Math.max(HEARTBEAT_MILLIS, heartbeatMillis - offsetMillis) : HEARTBEAT_MILLIS;
        return isRemote() ? sentMillis + intervalMillis - ShardClock.TICK_MILLIS / 2 : Long.MAX_VALUE;
    }

    public boolean hasUnsentChanges() {
        return isRemote() ? lastChangeVersion > sentVersion : !isIdle();
    }

    /** Returns the time since the peer's last update. A peer on the same shard is never behind. */
    public long getSilenceMillis() {
        return localPeer != null ? 0 : horizon.getClock().getRealMillis() - receivedMillis;
    }

    /** Returns whether the link has no change to send and needs no heartbeat. */
    public boolean isIdle() {
        return localPeer != null && acknowledgedVersion >= lastChangeVersion && recovery.phase == RecoveryPhase.NONE;
    }

    /** Sends an update if there is a change or a heartbeat is due. {@code network} takes it to a remote peer. */
    public void flush(BiConsumer<String, Update> network) {
        if (localPeer != null) {
            if (!isIdle()) {
                Update update = createUpdate();
                acknowledgedVersion = sentVersion;
                changedRows.clear();
                localPeer.accept(update);
            }
        } else if (lastChangeVersion > sentVersion || horizon.getClock().getRealMillis() >= getNextSendMillis()) {
            network.accept(peerId, createUpdate());
        }
    }

    private Update createUpdate() {
        sentMillis = horizon.getClock().getRealMillis();
        Update update = new Update();
        update.version = ++sentVersion;
        update.acknowledgedVersion = receivedVersion;
        update.stampMillis = sentMillis;
        update.echoedMillis = peerStampMillis;
        update.startSecond = horizon.getStartSecond(0);
        update.notBeforeSecond = horizon.getTradingSecond();
        update.heartbeatMillis = heartbeatMillis;
        update.needsAcknowledgement = lastChangeVersion > acknowledgedVersion;
        update.isReadAtTick = toParent || !update.needsAcknowledgement;
        acknowledgementDue = false;
        // A local peer copies the header before this end can change it.
        update.header = isRemote() ? outgoingHeader.clone() : outgoingHeader;
        update.forecast = hasUnacknowledgedForecast() ? outgoingForecast : null;
        update.curves = curvesChangeVersion > acknowledgedVersion ? curves : null;
        update.supplySignal = supplyChangeVersion > acknowledgedVersion && !toParent ? supplySignal : null;
        update.supplyReport = supplyChangeVersion > acknowledgedVersion && toParent ? supplyReport : null;
        update.periods = periodChangeVersion > acknowledgedVersion && !toParent ? periods : null;
        update.periodReport = periodChangeVersion > acknowledgedVersion && toParent ? periodReport : null;
        update.relief = reliefChangeVersion > acknowledgedVersion ? outgoingRelief : null;
        update.margins = marginsChangeVersion > acknowledgedVersion ? outgoingMargins : null;
        update.rows = copyUnacknowledgedRows();
        update.promptRows = promptRows;
        recovery.amendUpdate(update);
        return update;
    }

    private int[] copyUnacknowledgedRows() {
        for (int row = changedRows.nextSetBit(0); row >= 0; row = changedRows.nextSetBit(row + 1)) {
            changedRows.set(row, changeVersions.getLong(row, 0) > acknowledgedVersion);
        }
        int stride = outgoing.getColumnCount() + 1;
        int[] rows = new int[changedRows.cardinality() * stride];
        for (int row = changedRows.nextSetBit(0), offset = 0;
                row >= 0;
                row = changedRows.nextSetBit(row + 1), offset += stride) {
            rows[offset] = row;
            outgoing.copyRowTo(row, rows, offset + 1);
        }
        return rows;
    }

    /** Applies {@code update} unless a later one has arrived, and passes each row that it changes to {@code onRow}. */
    public void receive(Update update, IntConsumer onRow) {
        receive(update, row -> {}, onRow);
    }

    /** Also passes each such row to {@code beforeRow}, while the mirror still holds its old values. */
    public void receive(Update update, IntConsumer beforeRow, IntConsumer onRow) {
        if (update.version <= receivedVersion) {
            return;
        }
        receivedVersion = update.version;
        receivedMillis = horizon.getClock().getRealMillis();
        acknowledgedVersion = Math.max(acknowledgedVersion, update.acknowledgedVersion);
        peerStampMillis = update.stampMillis;
        echoedMillis = update.echoedMillis;
        // A summary of an older format version has a shorter header.
        Arrays.fill(incomingHeader, 0);
        System.arraycopy(update.header, 0, incomingHeader, 0, Math.min(update.header.length, incomingHeader.length));
        acknowledgementDue |= update.needsAcknowledgement;
        heartbeatMillis = toParent ? Math.max(HEARTBEAT_MILLIS, update.heartbeatMillis) : heartbeatMillis;
        if (update.forecast != null) {
            // A child that has lost entries may lack a forecast, or a child of its own, for which this end has made
            // room.
            boolean mayBeIncomplete = !toParent
                    && !isRecovering()
                    && (update.recoveryPhase != RecoveryPhase.NONE
                            || incomingHeader[Summary.Header.UNCONFIRMED] == Summary.Header.UNCONFIRMED_SELF);
            incomingForecast = mayBeIncomplete ? incomingForecast.widenTo(update.forecast) : update.forecast;
        }
        curves = Objects.requireNonNullElse(update.curves, curves);
        supplySignal = Objects.requireNonNullElse(update.supplySignal, supplySignal);
        supplyReport = Objects.requireNonNullElse(update.supplyReport, supplyReport);
        periods = Objects.requireNonNullElse(update.periods, periods);
        periodReport = Objects.requireNonNullElse(update.periodReport, periodReport);
        incomingRelief = Objects.requireNonNullElse(update.relief, incomingRelief);
        incomingMargins = Objects.requireNonNullElse(update.margins, incomingMargins);
        horizon.deferTradingTo(update.notBeforeSecond);
        followPeerHorizon(update.startSecond);
        // Recovery changes totals without a row, so the rows that follow it count as changed.
        boolean recovering = recovery.phase != RecoveryPhase.NONE || isPeerRecovering();
        int rowShift = horizon.getSlot(update.startSecond) * Horizon.ROWS_PER_SLOT;
        if (recovery.receiveUpdate(update, rowShift)) {
            for (int row = 0; row < outgoing.getRowCount(); row++) {
                markRowChanged(row);
            }
            setOutgoingForecast(outgoingForecast);
            reliefChangeVersion = reliefChangeVersion > 0 ? markChanged() : 0;
            curvesChangeVersion = curvesChangeVersion > 0 ? markChanged() : 0;
            marginsChangeVersion = markChanged();
            periodChangeVersion = markChanged();
            supplyChangeVersion = markChanged();
        }

        for (int offset = 0; offset < update.rows.length; offset += incoming.getColumnCount() + 1) {
            int row = update.rows[offset] + rowShift;
            if (row >= 0
                    && row < incoming.getRowCount()
                    && (recovering || !incoming.isRowEqual(row, update.rows, offset + 1))) {
                beforeRow.accept(row);
                incoming.copyRowFrom(row, update.rows, offset + 1);
                onRow.accept(row);
            }
        }
    }

    /** Resends the slots that have entered the peer's horizon: while its clock lagged, it dropped their rows. */
    private void followPeerHorizon(long newPeerStartSecond) {
        long horizonSeconds = (long) horizon.getSlotCount() * horizon.getSlotSeconds();
        int firstRow = horizon.countSlotsBefore(peerStartSecond + horizonSeconds) * Horizon.ROWS_PER_SLOT;
        int endRow = horizon.countSlotsBefore(newPeerStartSecond + horizonSeconds) * Horizon.ROWS_PER_SLOT;
        for (int row = firstRow; row < endRow; row++) {
            markRowChanged(row);
        }
        peerStartSecond = newPeerStartSecond;
    }

    /** Starts recovery, and skips the versions that lost entries may have sent, so that the peer accepts the next update. */
    public void beginRecovery() {
        sentVersion = horizon.getClock().computeRecoveryVersion(sentVersion);
        recovery.firstVersion = markChanged();
        if (!toParent) {
            // A child must not pair the recovery's new periods with the curves of a lost publication.
            curvesChangeVersion = markChanged();
            setSupplySignal(supplySignal.withRecoveryRound(recovery.firstVersion));
        }
        recovery.phase = RecoveryPhase.SYNCHRONIZING;
        recovery.peerPhase = RecoveryPhase.RECONCILING;
    }

    /** Returns a child's response to {@code signal}, which has come from another market than its parent. */
    public Update createRejection(Update signal, int unconfirmedEpoch) {
        Update rejection = new Update();
        rejection.header = new long[] {unconfirmedEpoch};
        rejection.version = sentVersion;
        rejection.acknowledgedVersion = signal.version;
        return rejection;
    }

    /** Returns whether the child sent {@code rejection} after all its summaries and its last return, and after any entries that this end has lost. */
    public boolean isCurrentRejection(Update rejection) {
        return rejection.version >= receivedVersion
                && rejection.acknowledgedVersion > acknowledgedVersion
                && rejection.acknowledgedVersion >= recovery.firstVersion;
    }

    public boolean hasReceivedLaterThan(Update update) {
        return receivedVersion > update.version;
    }

    /** See {@link Update#isRetirementNotice}. Only the feeder's own parent gets its totals. */
    public Update createRetirementNotice(boolean hasTotals) {
        long[] header = hasTotals ? outgoingHeader.clone() : new long[outgoingHeader.length];
        header[Summary.Header.RETIRED] = outgoingHeader[Summary.Header.RETIRED];
        return Update.createRetirementNotice(sentVersion, header);
    }

    /** Continues {@code source} as the link of a detached feeder, which only answers with notices. */
    public void copyFinalSummary(Link source) {
        sentVersion = source.sentVersion;
        outgoingHeader = source.outgoingHeader.clone();
        outgoingHeader[Summary.Header.RETIRED] = RetirementPhase.DETACHED.ordinal();
    }

    /** Returns whether both ends hold the current totals. */
    public boolean isSynchronized() {
        return recovery.phase != RecoveryPhase.SYNCHRONIZING && recovery.peerPhase != RecoveryPhase.SYNCHRONIZING;
    }

    /** Returns whether the peer has acknowledged an update that this end has not sent, which only a recovery may leave. */
    public boolean hasForeignAcknowledgement() {
        return acknowledgedVersion > sentVersion;
    }

    public boolean isRecovering() {
        return recovery.phase != RecoveryPhase.NONE;
    }

    public boolean isPeerRecovering() {
        return recovery.peerPhase != RecoveryPhase.NONE;
    }

    public void finishRecovery() {
        recovery.phase = RecoveryPhase.NONE;
        setOutgoingForecast(outgoingForecast);
    }

    public void closeSlot() {
        outgoing.shiftRows(Horizon.ROWS_PER_SLOT);
        incoming.shiftRows(Horizon.ROWS_PER_SLOT);
        changeVersions.shiftRows(Horizon.ROWS_PER_SLOT);
        changedRows.set(0, changedRows.length());
        markChanged();
    }

    private void readOrWriteRows(RowStore rows, boolean isSummary, Codec codec) {
        if (codec.hasFieldsOf(isSummary ? 5 : 4)) {
            rows.readOrWriteFields(codec);
        } else if (isSummary) {
            LegacyTables.readSummaries(codec, rows, Summary.RELEASED, count -> createSummaryStore(horizon, count));
        } else {
            LegacyTables.readSignals(codec, rows);
        }
    }

    /** Returns what {@link #readOrWriteFields} has read from a format before version 4. No snapshot holds it. */
    public LegacyEdgeShifts getLegacyShifts() {
        return legacyShifts;
    }

    public void readOrWriteFields(Codec codec) {
        readOrWriteRows(outgoing, toParent, codec);
        readOrWriteRows(incoming, !toParent, codec);
        changeVersions.readOrWriteFields(codec);
        codec.readOrWriteBits(changedRows);
        // A summary's header is shorter in older format versions.
        outgoingHeader = Arrays.copyOf(codec.readOrWriteField(outgoingHeader), outgoingHeader.length);
        incomingHeader = Arrays.copyOf(codec.readOrWriteField(incomingHeader), incomingHeader.length);
        outgoingForecast = outgoingForecast.readOrWriteFields(codec);
        incomingForecast = incomingForecast.readOrWriteFields(codec);
        forecastChangeVersion = codec.readOrWriteField(forecastChangeVersion);
        curves = curves.readOrWriteFields(codec);
        curvesChangeVersion = codec.readOrWriteField(curvesChangeVersion);
        lastChangeVersion = codec.readOrWriteField(lastChangeVersion);
        sentVersion = codec.readOrWriteField(sentVersion);
        acknowledgedVersion = codec.readOrWriteField(acknowledgedVersion);
        receivedVersion = codec.readOrWriteField(receivedVersion);
        sentMillis = codec.readOrWriteField(sentMillis);
        receivedMillis = codec.readOrWriteField(receivedMillis);
        peerStampMillis = codec.readOrWriteField(peerStampMillis);
        echoedMillis = codec.readOrWriteField(echoedMillis);
        peerStartSecond = codec.readOrWriteField(peerStartSecond);
        recovery.readOrWriteFields(codec);
        if (!codec.hasFieldsOf(2) && !toParent) {
            supplyReport = SupplyReport.createUpgraded(LegacySlices.VERSION_1_WEIGHT, 0, SlotValues.ZEROS);
        }
        if (codec.hasFieldsOf(2)) {
            supplySignal = supplySignal.readOrWriteFields(codec, this::getLegacyShifts);
            supplyReport = supplyReport.readOrWriteFields(codec, this::getLegacyShifts);
            supplyChangeVersion = codec.readOrWriteField(supplyChangeVersion);
            outgoingRelief = outgoingRelief.readOrWriteFields(codec);
            incomingRelief = incomingRelief.readOrWriteFields(codec);
            reliefChangeVersion = codec.readOrWriteField(reliefChangeVersion);
            heartbeatMillis = codec.readOrWriteField(heartbeatMillis);
            acknowledgementDue = codec.readOrWriteField(acknowledgementDue);
        }
        if (codec.hasFieldsOf(3)) {
            periods = periods.readOrWriteFields(codec);
            periodReport = periodReport.readOrWriteFields(codec);
            periodChangeVersion = codec.readOrWriteField(periodChangeVersion);
        }
        if (codec.hasFieldsOf(5)) {
            outgoingMargins = outgoingMargins.readOrWriteFields(codec);
            incomingMargins = incomingMargins.readOrWriteFields(codec);
            marginsChangeVersion = codec.readOrWriteField(marginsChangeVersion);
        }
        if (hasUnacknowledgedForecast()) {
            acknowledgedForecast =
                    codec.hasFieldsOf(5) ? acknowledgedForecast.readOrWriteFields(codec) : outgoingForecast;
        }
    }
}
