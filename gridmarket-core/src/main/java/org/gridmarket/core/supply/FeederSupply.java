package org.gridmarket.core.supply;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.Row;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.allowance.SupplyReport;
import org.gridmarket.core.allowance.SupplySignal;
import org.gridmarket.core.migration.supply.LegacyFeederSupply;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.settlement.Ledger;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * A feeder's part of its shard's {@link SupplyPosition}, and of the rounds. Its load in a slot is its net import, less what rounds have
 * transferred and less its offset. It also copies the position's prices into the feeder's rows.
 */
public final class FeederSupply {
    private static final long NO_VERSION = -1;

    /** The first round after an upgrade or a move can have an old level. The answer to the third follows the result of one with a current level. */
    private static final int WITHHOLDING_ROUND_COUNT = 3;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Link link;
    private final Ledger ledger;
    private final PeriodReporter periodReporter;
    private final RebateClaims claims;

    /** A feeder has one of its own until it {@linkplain #join joins} a shard. */
    private SupplyPosition position;

    /** The position's version that the rows reflect. An earlier one only causes work without effect, so no snapshot holds it. */
    private long knownVersion = NO_VERSION;

    /** The position's curves. They are newer than the link's if a sibling has received them first. */
    private SupplyCurves curves = SupplyCurves.EMPTY;

    /** The link's signal if it has been applied to all slots. Applying it again has no effect, so no snapshot holds it. */
    private @Nullable SupplySignal appliedSignal;

    private int share;

    /** What the feeder has taken off its share in the open share round. Its load is in {@link #transferredWh}. */
    private int releasedShare;

    // By slot.
    private long[] transferredWh;
    /** Load that other feeders bear, after relief or a {@linkplain #equalizeLoads move}. It sums to zero over the tree. */
    private long[] offsetsWh;
    /** The offers to the open round, if the feeder has answered it. */
    private long[] offeredWh;

    /** By row, the energy of recent trades. Each answer to a round halves it, and one to a quiet round leaves only that of the claims. */
    private long[] turnoversWh;

    /** By row, the depth that an earlier release had lent, or that a move may have duplicated. Prices omit it until the feeder has answered {@link #withheldRoundCount} more rounds. */
    private long[] withheldWh;

    private int withheldRoundCount;

    /** Whether the load has changed since the last report. */
    private boolean changed = true;

    /** Whether a trade has followed the last report, and whether a report has included one since the last answer to a round. */
    private boolean tradeUnreported;

    private boolean tradeReported;

    /** Whether the last round that the feeder has answered was quiet. */
    private boolean quiet;

    /** How often the trading device has changed, up to one more than a quiet round allows. Each answer to a round halves it. */
    private int traderCount;

    private int lastTradingDevice;

    /** The last {@link SupplySignal#recoveryVersion}. */
    private long recoveryVersion;

    /** The id of the link's periods when the feeder last made offers, and the position's share then. */
    private long answeredPeriodId;

    private int answeredShare;

    /** See {@link SupplyReport#requestedWh}. */
    private SlotValues requestedWh = SlotValues.ZEROS;

    public FeederSupply(AllowanceState allowanceState, Ledger ledger) {
        this.allowanceState = allowanceState;
        this.ledger = ledger;
        horizon = allowanceState.getHorizon();
        link = allowanceState.getLink();
        periodReporter = new PeriodReporter(allowanceState, ledger);
        claims = new RebateClaims(horizon.getClock());
        position = new SupplyPosition(horizon.getSlotCount());
        transferredWh = new long[horizon.getSlotCount()];
        offsetsWh = new long[horizon.getSlotCount()];
        offeredWh = new long[horizon.getSlotCount()];
        turnoversWh = new long[horizon.getRowCount()];
        withheldWh = new long[horizon.getRowCount()];
    }

    SupplyPosition getPosition() {
        return position;
    }

    public RebateClaims getClaims() {
        return claims;
    }

    /** Returns the latest round, if its level probably shows the load of the other shards, and otherwise null. */
    SupplySignal.@Nullable Round findQuietRound() {
        if (!quiet || position.isWhole()) {
            return null;
        }
        SupplySignal.Round round = link.getSupplySignal().round();
        return round.quiet() ? round : null;
    }

    /** Must accompany each trade of a device. */
    public void countTrader(int device) {
        if (traderCount <= SupplyBalancer.MAX_QUIET_TRADER_COUNT
                && (device != lastTradingDevice || traderCount == 0)
                && !position.isWhole()) {
            lastTradingDevice = device;
            traderCount++;
        }
    }

    public void setRequestedImports(SlotValues importsWh) {
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            position.addRequest(epochSlot, importsWh.get(epochSlot) - requestedWh.get(epochSlot));
        }
        changed |= !importsWh.equals(requestedWh);
        requestedWh = importsWh;
    }

    public void join(SupplyPosition shardPosition) {
        position = shardPosition;
        if (position.isOlderThan(curves, periodReporter.getPeriods())) {
            position.setCurves(curves, periodReporter.getPeriods());
        }
        addToPosition(position, 1);
    }

    public void leave() {
        addToPosition(position, -1);
    }

    private void addToPosition(SupplyPosition sums, int sign) {
        sums.addShare(sign * share, sign);
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            addSlotToPosition(sums, slot, sign);
        }
    }

    private void addSlotToPosition(SupplyPosition sums, int slot, int sign) {
        sums.addLoad(horizon.toEpochSlot(slot), sign * getLoadWh(slot));
        sums.addOffer(horizon.toEpochSlot(slot), offeredWh[slot], sign);
        sums.addRequest(horizon.toEpochSlot(slot), sign * requestedWh.get(horizon.toEpochSlot(slot)));
        for (Direction direction : Direction.BOTH) {
            sums.addTurnover(horizon.toEpochSlot(slot), direction, sign * turnoversWh[Horizon.toRow(slot, direction)]);
            sums.addWithheldDepth(
                    horizon.toEpochSlot(slot), direction, sign * withheldWh[Horizon.toRow(slot, direction)]);
        }
    }

    private void addTurnover(int slot, Direction direction, long energyWh) {
        turnoversWh[Horizon.toRow(slot, direction)] += energyWh;
        position.addTurnover(horizon.toEpochSlot(slot), direction, energyWh);
    }

    /** Returns whether the feeder bears load that no parent has transferred to it, and so none could divide again. */
    public boolean hasOwnLoad() {
        return IntStream.range(0, horizon.getSlotCount())
                .anyMatch(slot -> allowanceState.getNetImportWh(slot) != offsetsWh[slot]);
    }

    private long getLoadWh(int slot) {
        return allowanceState.getNetImportWh(slot) - transferredWh[slot] - offsetsWh[slot];
    }

    /**
     * Divides the load of a position between all its {@code feeders} by share. Any of them can then leave, and neither part has a better price
     * than the whole had. The result of an open offer would reach only one part, so each feeder withholds the depth that it could gain.
     */
    public static void equalizeLoads(List<FeederSupply> feeders) {
        SupplyPosition position = feeders.get(0).position;
        Horizon horizon = feeders.get(0).horizon;
        feeders.forEach(feeder -> feeder.claims.listClaims().forEach(RebateClaim::clearOfferLoad));
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            long loadWh = position.getLoadWh(epochSlot);
            long[] loadsWh = divideByShare(feeders, loadWh);
            for (int index = 0; index < loadsWh.length; index++) {
                feeders.get(index).offsetsWh[slot] += feeders.get(index).getLoadWh(slot) - loadsWh[index];
            }
            for (Direction direction : Direction.BOTH) {
                long guardWh = direction.getSign() * (position.getPricedLoadWh(epochSlot, direction) - loadWh);
                long[] guardsWh = divideByShare(feeders, guardWh);
                for (int index = 0; index < guardsWh.length; index++) {
                    feeders.get(index).withholdDepth(slot, direction, guardsWh[index]);
                }
            }
        }
    }

    private static long[] divideByShare(List<FeederSupply> feeders, long energyWh) {
        long remainingWh = energyWh;
        long remainingShare = feeders.stream().mapToLong(feeder -> feeder.share).sum();
        long[] partsWh = new long[feeders.size()];
        for (int index = 0; index < partsWh.length; index++) {
            int share = feeders.get(index).share;
            partsWh[index] =
                    share == remainingShare ? remainingWh : IntegerMath.scale(remainingWh, share, remainingShare);
            remainingWh -= partsWh[index];
            remainingShare -= share;
        }
        return partsWh;
    }

    /** Keeps the priced load at least {@code guardWh} beyond the present load in {@code direction}, whatever the result of the feeder's offer. */
    private void withholdDepth(int slot, Direction direction, long guardWh) {
        int row = Horizon.toRow(slot, direction);
        long energyWh = guardWh + Math.max(0, direction.getSign() * offeredWh[slot]);
        position.addWithheldDepth(horizon.toEpochSlot(slot), direction, energyWh - withheldWh[row]);
        withheldWh[row] = energyWh;
        if (energyWh > 0) {
            withheldRoundCount = WITHHOLDING_ROUND_COUNT;
            changed = true;
        }
    }

    /** Moves the slot's net import by {@code importWh}, and its load by {@code loadWh}. The caller refreshes what depends on the prices. */
    void addTrade(int slot, int importWh, long loadWh) {
        allowanceState.getRows().add(Horizon.toRow(slot, Direction.IMPORT), Row.NET_WH, importWh);
        allowanceState.getRows().add(Horizon.toRow(slot, Direction.EXPORT), Row.NET_WH, -importWh);
        if (loadWh != importWh) {
            offsetsWh[slot] += importWh - loadWh;
        }
        position.addLoad(horizon.toEpochSlot(slot), loadWh);
        addTurnover(slot, loadWh >= 0 ? Direction.IMPORT : Direction.EXPORT, Math.abs(loadWh));
        changed = true;
        tradeUnreported = true;
        updatePrices(slot, AllowanceState.PriceListener.NONE);
    }

    /** Returns whether {@link #refresh} may have an effect. */
    public boolean isOutdated() {
        return knownVersion != position.getVersion();
    }

    /** Adopts the position's curves, and returns whether the feeder changed. It must precede the feeder's trades. */
    public boolean adoptCurves() {
        if (position.getCurveVersion() <= knownVersion) {
            return false;
        }
        SupplyCurves oldCurves = curves;
        curves = position.getCurves();
        if (!claims.isEmpty()) {
            claims.cancelClaims(trade -> !curves.hasSameSteps(oldCurves, trade.epochSlot()));
        }
        return periodReporter.adoptPeriods(position.getPeriods());
    }

    /** Adopts the curves, copies the position's prices into the rows, and returns whether the feeder changed. */
    public boolean refresh(AllowanceState.PriceListener listener) {
        boolean updated = adoptCurves();
        BitSet slots = position.findNewPrices(horizon.toEpochSlot(0), knownVersion);
        for (int slot = slots.nextSetBit(0);
                slot >= 0 && slot < horizon.getSlotCount();
                slot = slots.nextSetBit(slot + 1)) {
            updated |= updatePrices(slot, listener);
        }
        knownVersion = position.getVersion();
        return updated;
    }

    private boolean updatePrices(int slot, AllowanceState.PriceListener listener) {
        int[] costs = position.getCosts(horizon.toEpochSlot(0));
        int importCost = costs[Horizon.toRow(slot, Direction.IMPORT)];
        return importCost != AllowanceState.NO_PRICE
                && allowanceState.setEnergyPrices(
                        slot, importCost, -costs[Horizon.toRow(slot, Direction.EXPORT)], listener);
    }

    /** Loads what {@link #addTrade} reads of {@code slot} into the cache. */
    public int prefetchSlot(int slot) {
        return (int) turnoversWh[Horizon.toRow(slot, Direction.IMPORT)];
    }

    /** Adopts the link's curves and signal. It must follow every change of either. */
    public void applySignal(AllowanceState.PriceListener listener) {
        SupplyCurves linkCurves = link.getCurves();
        if (allowanceState.isRoot()
                ? !linkCurves.isEqualTo(position.getCurves())
                : position.isOlderThan(linkCurves, link.getPeriods())) {
            position.setCurves(linkCurves, link.getPeriods());
        }
        if (link.getSupplySignal().recoveryVersion() != recoveryVersion
                || allowanceState.getRecoveryPhase() != RecoveryPhase.NONE) {
            // The next transfers may not have had the price of the feeder's round.
            recoveryVersion = link.getSupplySignal().recoveryVersion();
            claims.cancelClaims(trade -> true);
        }
        if (!Objects.equals(link.getSupplySignal(), appliedSignal)) {
            applyTransfers(link.getSupplySignal());
        }
        if (link.getPeriods().lastId() != answeredPeriodId
                && isAnswerDue()
                && !position.isWhole()
                && position.getShare() == answeredShare) {
            // An imbalance can be cheap depth on the new curves. The offers guard it, so they precede the next trade.
            // Another share may belong to a division that has reached only some feeders.
            report();
        }
        if (isOutdated()) {
            refresh(listener);
        }
    }

    private void applyTransfers(SupplySignal signal) {
        appliedSignal = signal;
        boolean offering = signal.round().isOpen(link.getSupplyReport().roundId());
        if (signal.round().isRecovery() || (offering && releasedShare > 0)) {
            return;
        }
        releasedShare = 0;
        changed |=
                signal.share() > signal.targetShare() != link.getSupplyReport().hasExcessShare();
        boolean hasSameShare = signal.share() == share;
        if (!hasSameShare) {
            position.addShare(signal.share() - share, 0);
            share = signal.share();
            changed = true;
        }
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            long transferWh = signal.transferredWh().get(epochSlot) - transferredWh[slot];
            transferredWh[slot] += transferWh;
            changed |= transferWh != 0;
            if (!offering) {
                position.addOffer(epochSlot, offeredWh[slot], -1);
                if (hasSameShare && transferWh != 0) {
                    long acceptedWh =
                            IntegerMath.clamp(transferWh, Math.min(0, offeredWh[slot]), Math.max(0, offeredWh[slot]));
                    claims.addTransfer(epochSlot, acceptedWh, position, position.getShare() == answeredShare);
                }
                offeredWh[slot] = 0;
            }
            position.addLoad(epochSlot, -transferWh);
        }
    }

    /**
     * Returns whether a round waits for the feeder's answer, or the root has yet to learn that it needs one. The first trade after an answer is
     * always reported. A limit order makes it with the depth from that round, and the next round would otherwise have the level before it.
     */
    public boolean isReportDue() {
        return !allowanceState.isRoot()
                && (isAnswerDue()
                        || !claims.isEmpty()
                        || (changed && !link.getSupplyReport().requestsRound())
                        || (tradeUnreported && !tradeReported));
    }

    private boolean isAnswerDue() {
        SupplySignal.Round round = link.getSupplySignal().round();
        return round.open() && round.id() != link.getSupplyReport().roundId();
    }

    public void report() {
        changed |= claims.isEmpty() == link.getSupplyReport().hasClaims();
        SupplySignal signal = link.getSupplySignal();
        SupplySignal.Round round = signal.round();
        boolean answering = isAnswerDue();
        if (!answering && !changed) {
            return;
        }
        changed = false;
        tradeReported = !answering && (tradeReported || tradeUnreported);
        tradeUnreported = false;
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] importsWh = new long[horizon.getSlotCount()];
        Arrays.setAll(importsWh, allowanceState::getNetImportWh);
        if (answering && round.movesShares()) {
            releaseExcessShare(signal.targetShare());
        }
        boolean requestsRound = !answering || round.isRecovery() || round.movesShares() || !makeOffers(round);
        boolean isReleasing = releasedShare > 0 && !round.isRecovery();
        link.setSupplyReport(new SupplyReport(
                Math.max(1, allowanceState.getRatingWatts()),
                share,
                0,
                SlotValues.copyOf(firstEpochSlot, importsWh),
                answering ? round.id() : link.getSupplyReport().roundId(),
                SlotValues.copyOf(firstEpochSlot, isReleasing ? computeReleasedWh(signal) : offeredWh),
                isReleasing ? releasedShare : 0,
                share > signal.targetShare(),
                round.isRecovery() ? SlotValues.copyOf(firstEpochSlot, transferredWh) : SlotValues.ZEROS,
                requestsRound,
                requestedWh,
                !claims.isEmpty(),
                traderCount));
    }

    /**
     * Takes the share above {@code targetShare} out of the position, with the same part of each load, which changes no price. An open offer
     * of the shard could need that depth, so the release then waits for another round.
     */
    private void releaseExcessShare(int targetShare) {
        if (share <= targetShare || position.hasOpenOffers()) {
            return;
        }
        releasedShare = share - targetShare;
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            long loadWh = IntegerMath.scale(position.getLoadWh(epochSlot), releasedShare, position.getShare());
            transferredWh[slot] += loadWh;
            position.addLoad(epochSlot, -loadWh);
        }
        position.addShare(-releasedShare, 0);
        share = targetShare;
    }

    private long[] computeReleasedWh(SupplySignal signal) {
        long[] releasedWh = new long[horizon.getSlotCount()];
        Arrays.setAll(
                releasedWh, slot -> transferredWh[slot] - signal.transferredWh().get(horizon.toEpochSlot(slot)));
        return releasedWh;
    }

    /** Returns whether the offers cover the feeder's part of the whole imbalance. Otherwise a later round must move the rest. */
    private boolean makeOffers(SupplySignal.Round round) {
        // The last round before a tree falls idle must be a quiet one.
        boolean complete =
                (withheldRoundCount == 0 || releaseWithheldDepth(round)) && (round.quiet() || position.isWhole());
        quiet = round.quiet();
        // Nobody has paid for the depth that an imbalance leaves to other shards on new curves.
        boolean mayKeepImbalance = !quiet && link.getPeriods().lastId() == answeredPeriodId;
        answeredPeriodId = link.getPeriods().lastId();
        answeredShare = position.getShare();
        traderCount /= 2;
        claims.beginRound(round, position);
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            long targetWh = quiet
                    ? position.computeQuietTargetWh(epochSlot, round)
                    : round.computeTargetWh(epochSlot, position.getShare());
            long toleranceWh = mayKeepImbalance ? position.computeToleranceWh(epochSlot, targetWh) : 0;
            long toleratedLoadWh =
                    IntegerMath.clamp(position.getLoadWh(epochSlot), targetWh - toleranceWh, targetWh + toleranceWh);
            complete &= toleratedLoadWh == targetWh && round.spansWh().get(epochSlot) == 0;
            offeredWh[slot] = computeOfferWh(slot, toleratedLoadWh, round);
            position.addOffer(epochSlot, offeredWh[slot], 1);
            for (Direction direction : Direction.BOTH) {
                long turnoverWh = turnoversWh[Horizon.toRow(slot, direction)];
                addTurnover(
                        slot,
                        direction,
                        (quiet ? claims.sumEnergyWh(epochSlot, direction) : turnoverWh / 2) - turnoverWh);
            }
        }
        return complete;
    }

    /** In a quiet round the feeders that have traded make the shard's offer, so that the saving arises where the claims are. */
    private long computeOfferWh(int slot, long targetWh, SupplySignal.Round round) {
        long epochSlot = horizon.toEpochSlot(slot);
        long spanWh = round.spansWh().get(epochSlot);
        if (Long.signum(spanWh) * (targetWh - position.getLoadWh(epochSlot)) > 0) {
            return position.hasSupply(epochSlot) ? position.computeSpanOfferWh(epochSlot, targetWh, round) : 0;
        }
        Direction direction = position.getLoadWh(epochSlot) > targetWh ? Direction.IMPORT : Direction.EXPORT;
        long totalTurnoverWh = quiet ? position.getTurnoverWh(epochSlot, direction) : 0;
        return totalTurnoverWh > 0
                ? position.computeOfferWh(
                        epochSlot, targetWh, turnoversWh[Horizon.toRow(slot, direction)], totalTurnoverWh)
                : position.computeOfferWh(epochSlot, targetWh, share, position.getShare());
    }

    /** Counts {@code round}, and returns whether it was the last one. A feeder that is cut off may still hold the lent depth. */
    private boolean releaseWithheldDepth(SupplySignal.Round round) {
        withheldRoundCount = round.connected() ? withheldRoundCount - 1 : WITHHOLDING_ROUND_COUNT;
        if (withheldRoundCount == 0) {
            addToPosition(position, -1);
            Arrays.fill(withheldWh, 0);
            addToPosition(position, 1);
        }
        return withheldRoundCount == 0;
    }

    /** Must precede the closing of the slot in the ledger and the boundary. */
    public void closeSlot() {
        periodReporter.closeSlot();
        addSlotToPosition(position, 0, -1);
        transferredWh = shiftSlots(transferredWh);
        offsetsWh = shiftSlots(offsetsWh);
        offeredWh = shiftSlots(offeredWh);
        turnoversWh = shiftRows(turnoversWh);
        withheldWh = shiftRows(withheldWh);
        knownVersion = NO_VERSION;
        appliedSignal = null;
    }

    private static long[] shiftSlots(long[] values) {
        return Arrays.copyOfRange(values, 1, values.length + 1);
    }

    private static long[] shiftRows(long[] values) {
        return Arrays.copyOfRange(values, Horizon.ROWS_PER_SLOT, values.length + Horizon.ROWS_PER_SLOT);
    }

    /** Must follow the reading of the boundary and the ledger. */
    public void readOrWriteFields(Codec codec) {
        if (!codec.hasFieldsOf(4)) {
            LegacyFeederSupply stored = new LegacyFeederSupply(codec, allowanceState, ledger);
            curves = stored.getCurves();
            periodReporter.setPeriods(stored.getPeriods());
            share = stored.getShare();
            transferredWh = stored.computeTransferredWh();
            withheldWh = stored.computeLentDepthWh();
            withheldRoundCount = Arrays.stream(withheldWh).sum() > 0 ? WITHHOLDING_ROUND_COUNT : 0;
            return;
        }
        curves = curves.readOrWriteFields(codec);
        periodReporter.setPeriods(periodReporter.getPeriods().readOrWriteFields(codec));
        share = codec.readOrWriteField(share);
        releasedShare = codec.readOrWriteField(releasedShare);
        transferredWh = codec.readOrWriteField(transferredWh);
        offsetsWh = codec.readOrWriteField(offsetsWh);
        offeredWh = codec.readOrWriteField(offeredWh);
        turnoversWh = codec.readOrWriteField(turnoversWh);
        withheldRoundCount = codec.readOrWriteField(withheldRoundCount);
        if (withheldRoundCount > 0) {
            withheldWh = codec.readOrWriteField(withheldWh);
        }
        changed = codec.readOrWriteField(changed);
        tradeUnreported = codec.readOrWriteField(tradeUnreported);
        tradeReported = codec.readOrWriteField(tradeReported);
        if (codec.hasFieldsOf(5)) {
            quiet = codec.readOrWriteField(quiet);
            traderCount = codec.readOrWriteField(traderCount);
            lastTradingDevice = codec.readOrWriteField(lastTradingDevice);
            requestedWh = requestedWh.readOrWriteFields(codec);
            recoveryVersion = codec.readOrWriteField(recoveryVersion);
            answeredPeriodId = codec.readOrWriteField(answeredPeriodId);
            answeredShare = codec.readOrWriteField(answeredShare);
            claims.readOrWriteFields(codec);
        }
    }
}
