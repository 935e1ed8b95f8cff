package org.gridmarket.core.allowance;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Objects;
import org.gridmarket.core.migration.LegacyEdgeShifts;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/** One summary or signal: every row that the receiver has not acknowledged, and the whole header. */
public final class Update {
    private static final long[] NO_TOTALS = new long[0];

    private static final long NOTICE_SECOND = -1;

    static final BitSet NO_ROWS = new BitSet(0);

    long version;
    long acknowledgedVersion;

    /** The sender's real time, and the latest such stamp that it had from the receiver. */
    long stampMillis;

    long echoedMillis;

    /** The start of the sender's slot 0. */
    long startSecond;

    long notBeforeSecond;
    /** The interval at which both ends send while the link has no change. */
    int heartbeatMillis;

    boolean needsAcknowledgement;
    long[] header = new long[0];

    @Nullable
    Forecast forecast;

    @Nullable
    SupplyCurves curves;

    @Nullable
    SupplySignal supplySignal;

    @Nullable
    SupplyReport supplyReport;

    @Nullable
    CurvePeriods periods;

    @Nullable
    PeriodReport periodReport;

    @Nullable
    ReliefMessage relief;

    @Nullable
    OffsetMargins margins;

    /** For each row, its index followed by its columns. */
    int[] rows = new int[0];

    /** The sender's rows whose changes a busy child must not defer. It is valid only until the sender changes again. */
    BitSet promptRows = NO_ROWS;

    RecoveryPhase recoveryPhase = RecoveryPhase.NONE;

    /** For a synchronizing receiver: by row, the sender's own total and its copy of the receiver's. */
    long[] totals = NO_TOTALS;

    /** Whether this is a summary, or a signal without a change. It is not encoded. */
    boolean isReadAtTick;

    Update() {}

    public static Update decode(byte[] bytes) {
        Update update = new Update();
        update.readOrWriteFields(Codec.createReader(ByteBuffer.wrap(bytes)));
        return update;
    }

    public byte[] encode(Codec writer) {
        readOrWriteFields(writer);
        return writer.drainToArray();
    }

    /** Returns whether a feeder has sent this to a market that is not its parent. Such an update has only its two versions and an epoch. */
    public boolean isRejection() {
        return header.length == 1;
    }

    /** Returns the epoch of the unconfirmed recovery of a rejection's sender, or 0. */
    public int getUnconfirmedEpoch() {
        return (int) header[0];
    }

    /** Returns whether the update ends a retired feeder's link. Such an update has only a version and a summary's header. */
    public boolean isRetirementNotice() {
        return startSecond == NOTICE_SECOND;
    }

    /** The update must be a summary or a notice. */
    public RetirementPhase getRetirementPhase() {
        return RetirementPhase.of(getHeader(Summary.Header.RETIRED));
    }

    public long getHeader(int field) {
        return field < header.length ? header[field] : 0;
    }

    public Update toRetirementNotice() {
        return createRetirementNotice(version, header);
    }

    public static Update createRetirementNotice(long version, long[] header) {
        Update notice = new Update();
        notice.version = version;
        notice.header = header;
        notice.startSecond = NOTICE_SECOND;
        return notice;
    }

    public boolean hasSupplySignal() {
        return supplySignal != null;
    }

    public boolean hasSupplyReport() {
        return supplyReport != null;
    }

    public boolean hasPeriodReport() {
        return periodReport != null;
    }

    public boolean hasForecast() {
        return forecast != null;
    }

    /** Returns whether the receiver acts on this only at its next tick. It passes a changed signal on at once, and answers relief at once. */
    public boolean isDeferrable() {
        return isReadAtTick && !hasRelief() && recoveryPhase == RecoveryPhase.NONE;
    }

    public boolean hasRelief() {
        return relief != null;
    }

    /** Returns whether the sender has marked the receiver's {@code row} as prompt. */
    public boolean isPrompt(int row, Horizon receiverHorizon) {
        int senderRow = row - receiverHorizon.getSlot(startSecond) * Horizon.ROWS_PER_SLOT;
        return senderRow >= 0 && promptRows.get(senderRow);
    }

    public boolean hasPromptRow(BitSet receiverRows, Horizon receiverHorizon) {
        int row = receiverRows.nextSetBit(0);
        while (row >= 0 && !isPrompt(row, receiverHorizon)) {
            row = receiverRows.nextSetBit(row + 1);
        }
        return row >= 0;
    }

    private void readOrWriteFields(Codec codec) {
        version = codec.readOrWriteField(version);
        acknowledgedVersion = codec.readOrWriteField(acknowledgedVersion);
        stampMillis = codec.readOrWriteField(stampMillis);
        echoedMillis = codec.readOrWriteField(echoedMillis);
        startSecond = codec.readOrWriteField(startSecond);
        notBeforeSecond = codec.readOrWriteField(notBeforeSecond);
        if (codec.hasFieldsOf(2)) {
            heartbeatMillis = codec.readOrWriteField(heartbeatMillis);
            needsAcknowledgement = codec.readOrWriteField(needsAcknowledgement);
        }
        header = codec.readOrWriteField(header);
        recoveryPhase = recoveryPhase.readOrWriteFields(codec);
        totals = codec.readOrWriteField(totals);
        if (codec.readOrWriteField(hasForecast())) {
            forecast = Objects.requireNonNullElse(forecast, Forecast.EMPTY).readOrWriteFields(codec);
        }
        if (codec.readOrWriteField(curves != null)) {
            curves = Objects.requireNonNullElse(curves, SupplyCurves.EMPTY).readOrWriteFields(codec);
        }
        if (codec.hasFieldsOf(2) && codec.readOrWriteField(supplySignal != null)) {
            supplySignal = Objects.requireNonNullElse(supplySignal, SupplySignal.NONE)
                    .readOrWriteFields(codec, LegacyEdgeShifts::new);
        }
        if (codec.hasFieldsOf(2) && codec.readOrWriteField(hasSupplyReport())) {
            supplyReport = Objects.requireNonNullElse(supplyReport, SupplyReport.NONE)
                    .readOrWriteFields(codec, LegacyEdgeShifts::new);
        }
        if (codec.hasFieldsOf(3) && codec.readOrWriteField(periods != null)) {
            periods = Objects.requireNonNullElse(periods, CurvePeriods.NONE).readOrWriteFields(codec);
        }
        if (codec.hasFieldsOf(3) && codec.readOrWriteField(hasPeriodReport())) {
            periodReport =
                    Objects.requireNonNullElse(periodReport, PeriodReport.NONE).readOrWriteFields(codec);
        }
        rows = codec.readOrWriteDeltas(rows);
        if (codec.hasFieldsOf(4)) {
            promptRows = codec.isReading() ? new BitSet() : promptRows;
            codec.readOrWriteBits(promptRows);
        }
        if (codec.hasFieldsOf(2) && codec.readOrWriteField(relief != null)) {
            relief = Objects.requireNonNullElse(relief, ReliefMessage.EMPTY).readOrWriteFields(codec);
        }
        if (codec.hasFieldsOf(5) && codec.readOrWriteField(margins != null)) {
            margins = Objects.requireNonNullElse(margins, OffsetMargins.NONE).readOrWriteFields(codec);
        }
    }
}
