package org.gridmarket.core.supply;

import static org.gridmarket.core.allowance.SupplyCurves.WHOLE_SHARE;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.SlotValues;
import org.gridmarket.core.allowance.SupplyCurves;
import org.gridmarket.core.allowance.SupplyReport;
import org.gridmarket.core.allowance.SupplySignal;
import org.gridmarket.core.allowance.SupplySignal.Round;
import org.gridmarket.core.migration.LegacySlices;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.TickPace;

/**
 * A parent's part in the rounds: it sums its children's reports, and divides its share and its transfers between them. A root also opens
 * and commits the rounds. No round waits for a child that is cut off.
 *
 * <p>A parent that has lost entries first asks each child what it holds, in a {@linkplain Round#isRecovery recovery round}. Its own older
 * transfers would move load that no shard has offered, and so could give a shard cheap depth that nobody has paid for. The signal after that round
 * commits the children's open offers, so it must not continue a round that they have answered. Until then, neither the parent nor a child changes
 * the shares and transfers of its children.
 */
public final class SupplyBalancer {
    /** The least time between two rounds on the same curves. Open offers worsen prices near an edge; see journal/supply-position.md. */
    private static final int ROUND_INTERVAL_MILLIS = 2000;

    /** The same while the root's shard defers work. Each round sends every feeder two signals. */
    private static final int BUSY_ROUND_INTERVAL_MILLIS = 4000;

    /** The highest {@link SupplyReport#traderCount} of a quiet round. */
    static final int MAX_QUIET_TRADER_COUNT = 4;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Link link;
    private final TickPace pace;
    private Link[] children = new Link[0];

    /** The link's signal as last passed on to the children. */
    private SupplySignal signal;

    /** It follows from placement, so it is not part of the state. */
    private Supplier<List<SupplyBalancer>> listTreeBalancers = List::of;

    private boolean reportDue = true;

    /** Whether a root has been asked for a round since it last opened one. A late answer withdraws the request, but not the need. */
    private boolean roundDue;

    /** The id of the periods, and so of the curves, with which a root opened its last round. */
    private long roundPeriodId;

    public SupplyBalancer(AllowanceState allowanceState, TickPace pace) {
        this.pace = pace;
        this.allowanceState = allowanceState;
        horizon = allowanceState.getHorizon();
        link = allowanceState.getLink();
        signal = link.getSupplySignal();
    }

    /** Sets the links to the children. */
    public void setChildren(Link[] children) {
        this.children = children;
        reportDue = true;
    }

    /** Sets the source of the balancers of the market's tree on its shard. It must list none if the root is elsewhere. */
    public void setTreeBalancers(Supplier<List<SupplyBalancer>> source) {
        listTreeBalancers = source;
    }

    /** Returns whether the root and every market that is attached below it are on this shard. */
    public boolean isTreeLocal() {
        List<SupplyBalancer> balancers = listTreeBalancers.get();
        return !balancers.isEmpty() && balancers.stream().noneMatch(SupplyBalancer::hasRemoteChild);
    }

    /**
     * Returns whether a parent of the tree on this shard has a recovery round, during which no new share reaches its children, or may still
     * open one for a new child.
     */
    boolean isTreeRecovering() {
        return listTreeBalancers.get().stream()
                .anyMatch(balancer ->
                        balancer.isRecovering() || balancer.allowanceState.getRecoveryPhase() != RecoveryPhase.NONE);
    }

    private boolean hasRemoteChild() {
        return Arrays.stream(children).anyMatch(Link::isRemote);
    }

    public void recordChildReport() {
        reportDue = true;
    }

    public boolean isReportDue() {
        return reportDue;
    }

    /** Adopts the link's curves and signal. It must follow every change of either. */
    public void applySignal(AllowanceState.PriceListener priceListener) {
        SupplySignal oldSignal = signal;
        signal = link.getSupplySignal();
        if (!signal.equals(oldSignal)) {
            reportDue = true;
            if (!signal.round().isRecovery()
                    && (!isRecovering()
                            || (signal.round().id() != oldSignal.round().id() && !isAwaitingRecovery()))) {
                signalChildren(divideShare());
            }
        }
        SupplyCurves curves = link.getCurves();
        for (int slot = 0; slot < horizon.getSlotCount(); slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            if (curves.countTranches(epochSlot) > 0) {
                int price = curves.findPrice(
                        epochSlot, WHOLE_SHARE, signal.round().levelsWh().get(epochSlot));
                allowanceState.setEnergyPrices(slot, price, price, priceListener);
            }
        }
    }

    private boolean isRecovering() {
        return Arrays.stream(children).anyMatch(SupplyBalancer::hasRecoveryRound);
    }

    /** Returns whether a child's answer to the recovery round, or the parent's current signal, has yet to arrive. */
    private boolean isAwaitingRecovery() {
        return allowanceState.getRecoveryPhase() == RecoveryPhase.SYNCHRONIZING
                || Arrays.stream(children).anyMatch(child -> hasRecoveryRound(child) && hasMissedRound(child));
    }

    private static boolean hasRecoveryRound(Link child) {
        return child.getSupplySignal().round().isRecovery();
    }

    /** Returns the share and the transfers that the child holds or is about to receive. */
    static SupplySignal getSentSignal(Link child) {
        SupplySignal sent = child.getSupplySignal();
        SupplyReport report = child.getSupplyReport();
        return hasRecoveryRound(child)
                ? new SupplySignal(
                        report.heldShare(),
                        sent.targetShare(),
                        sent.round(),
                        report.transferredWh(),
                        sent.cutOff(),
                        sent.recoveryVersion())
                : sent;
    }

    private ShareDivision divideShare() {
        return new ShareDivision(children, signal, this);
    }

    static int getCutOffShare(Link child) {
        return child.mayAnswer()
                ? child.getSupplyReport().cutOffShare()
                : child.getSupplyReport().heldShare();
    }

    private int sumChildren(ToIntFunction<Link> getShare) {
        return (int) Math.min(
                WHOLE_SHARE,
                Arrays.stream(children).mapToLong(getShare::applyAsInt).sum());
    }

    /** A child has no weight before its first summary, and no allowance either. */
    private static long getWeight(Link child) {
        return child.getSupplyReport().weight();
    }

    /** Passes the signal on with the shares of {@code division}, and commits the answers to each round that has ended. */
    private void signalChildren(ShareDivision division) {
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[][] transferredWh = new long[children.length][horizon.getSlotCount()];
        long[] offersWh = new long[children.length];
        int[] addedShares = new int[children.length];
        Arrays.setAll(
                addedShares,
                index -> division.getShare(index)
                        - getSentSignal(children[index]).share()
                        + division.getReleasedShare(index));
        long[] remainderWeights = computeRemainderWeights(division, addedShares);
        for (int slot = 0; slot < horizon.getSlotCount() && children.length > 0; slot++) {
            long epochSlot = firstEpochSlot + slot;
            long undividedWh = signal.transferredWh().get(epochSlot);
            for (int index = 0; index < children.length; index++) {
                SupplySignal sent = getSentSignal(children[index]);
                SupplyReport report = children[index].getSupplyReport();
                long offeredWh =
                        hasOpenOffers(children[index]) && !signal.round().isOpen(report.roundId())
                                ? report.offeredWh().get(epochSlot)
                                : 0;
                offersWh[index] = sent.round().movesShares() ? 0 : offeredWh;
                // An added share comes with its part of the level, which the remainder corrects to the released load.
                transferredWh[index][slot] = sent.transferredWh().get(epochSlot)
                        + (division.getReleasedShare(index) > 0 ? offeredWh : 0)
                        - signal.round().computeTargetWh(epochSlot, addedShares[index]);
                undividedWh -= transferredWh[index][slot];
            }
            // A remainder follows new shares, an upgrade or lost entries. The loads must still sum to the net import.
            long remainderWh = acceptOffers(offersWh, undividedWh);
            long remainingWeight = remainderWh == 0 ? 0 : Apportionment.sum(remainderWeights);
            for (int index = 0; index < children.length; index++) {
                long partWh = 0;
                if (remainingWeight > 0) {
                    partWh = IntegerMath.scale(remainderWh, remainderWeights[index], remainingWeight);
                    remainderWh -= partWh;
                    remainingWeight -= remainderWeights[index];
                }
                transferredWh[index][slot] += offersWh[index] + partWh;
            }
        }
        for (int index = 0; index < children.length; index++) {
            children[index].setSupplySignal(new SupplySignal(
                    division.getShare(index),
                    division.getTargetShare(index),
                    signal.round(),
                    SlotValues.copyOf(firstEpochSlot, transferredWh[index]),
                    !allowanceState.canReachRoot(),
                    Math.max(
                            signal.recoveryVersion(),
                            children[index].getSupplySignal().recoveryVersion())));
        }
    }

    /** A remainder goes to the children that gain share, or else to the largest. */
    private static long[] computeRemainderWeights(ShareDivision division, int[] addedShares) {
        long[] weights = Arrays.stream(addedShares)
                .mapToLong(share -> Math.max(0, share))
                .toArray();
        if (Apportionment.sum(weights) == 0) {
            IntStream.range(0, weights.length)
                    .reduce((best, index) -> division.getShare(index) > division.getShare(best) ? index : best)
                    .ifPresent(index -> weights[index] = 1);
        }
        return weights;
    }

    /** Cuts {@code offersWh} to their largest parts that sum to {@code netWh}, and returns the remainder if none do. */
    private static long acceptOffers(long[] offersWh, long netWh) {
        long excessWh = Apportionment.sum(offersWh) - netWh;
        if (excessWh == 0) {
            return 0;
        }
        int sign = Long.signum(excessWh);
        long[] cutsWh = new long[offersWh.length];
        long[] maxCutsWh = new long[offersWh.length];
        Arrays.setAll(maxCutsWh, index -> Math.max(0, sign * offersWh[index]));
        Apportionment.interpolate(cutsWh, maxCutsWh, Math.abs(excessWh));
        for (int index = 0; index < offersWh.length; index++) {
            offersWh[index] -= sign * cutsWh[index];
            excessWh -= sign * cutsWh[index];
        }
        return -excessWh;
    }

    /** The upward half of a tick. At a root it changes the link's signal. */
    public void report() {
        boolean cutOff = !allowanceState.canReachRoot();
        for (Link child : children) {
            SupplySignal sent = child.getSupplySignal();
            if (sent.cutOff() != cutOff) {
                child.setSupplySignal(sent.withRound(sent.round(), cutOff));
            }
        }
        if (signal.round().isRecovery() || isRecovering()) {
            reportDuringRecovery();
            return;
        }
        if (!reportDue
                && sumChildren(SupplyBalancer::getCutOffShare)
                        == link.getSupplyReport().cutOffShare()) {
            return;
        }
        ShareDivision division = divideShare();
        boolean resharing = false;
        boolean waiting = false;
        for (int index = 0; index < children.length; index++) {
            SupplySignal sent = children[index].getSupplySignal();
            resharing |=
                    division.getShare(index) != sent.share() || division.getTargetShare(index) != sent.targetShare();
            waiting |= signal.round().open() && children[index].mayAnswer() && hasMissedRound(children[index]);
        }
        if (resharing) {
            signalChildren(division);
        }
        // No input shows when a child that has not answered becomes unreachable.
        reportDue = waiting;
        if (!waiting) {
            link.setSupplyReport(sumReports(signal.round().open(), true));
            if (allowanceState.isRoot()) {
                link.setSupplySignal(signal.withRound(planNextRound(), false));
            }
        }
        reportDue |= division.isProvisional();
    }

    /** Sums the children's reports again between two rounds, and changes no share. */
    public void refreshReport() {
        link.setSupplyReport(sumReports(/* answering= */ false, /* offering= */ false));
    }

    /** Answers the parent's recovery round after the market's own, and any other round at once without offers. */
    private void reportDuringRecovery() {
        Round round = signal.round();
        boolean awaiting = isAwaitingRecovery();
        boolean answering = round.isRecovery() ? !awaiting : round.open();
        link.setSupplyReport(sumReports(answering, answering && round.isRecovery()));
        if (!awaiting && !round.open()) {
            signalChildren(divideShare());
        } else if (!awaiting && allowanceState.isRoot()) {
            link.setSupplySignal(signal.withRound(planNextRound(), false));
        }
        reportDue = true;
    }

    private static boolean hasOpenOffers(Link child) {
        return child.getSupplySignal().round().isOpen(child.getSupplyReport().roundId());
    }

    private static boolean hasMissedRound(Link child) {
        return child.getSupplySignal().round().id() != child.getSupplyReport().roundId() && getWeight(child) > 0;
    }

    private SupplyReport sumReports(boolean answering, boolean offering) {
        boolean answeringRecovery = answering && signal.round().isRecovery();
        // A new recovery of this market withdraws its answer to the parent's.
        long lastRoundId =
                signal.round().isRecovery() ? 0 : link.getSupplyReport().roundId();
        long firstEpochSlot = horizon.toEpochSlot(0);
        long[] importsWh = new long[horizon.getSlotCount()];
        long[] offeredWh = new long[horizon.getSlotCount()];
        long[] transferredWh = new long[horizon.getSlotCount()];
        long[] requestedWh = new long[horizon.getSlotCount()];
        long weight = 0;
        int releasedShare = 0;
        boolean hasExcessShare = false;
        boolean requestsRound = false;
        boolean hasClaims = false;
        for (Link child : children) {
            SupplyReport report = child.getSupplyReport();
            weight += report.weight();
            report.importsWh().addTo(importsWh, firstEpochSlot);
            report.requestedWh().addTo(requestedWh, firstEpochSlot);
            requestsRound |= report.requestsRound() || hasMissedRound(child);
            hasClaims |= report.hasClaims() && child.mayAnswer();
            hasExcessShare |= report.hasExcessShare() && child.mayAnswer();
            // The answer to a recovery round leaves a released share with the child.
            if (offering
                    && hasOpenOffers(child)
                    && child.getSupplySignal().round().movesShares()
                            == signal.round().movesShares()) {
                releasedShare += report.releasedShare();
                report.offeredWh().addTo(offeredWh, firstEpochSlot);
            }
            if (answeringRecovery) {
                getSentSignal(child).transferredWh().addTo(transferredWh, firstEpochSlot);
            }
        }
        return new SupplyReport(
                weight,
                sumChildren(child -> answeringRecovery
                        ? getSentSignal(child).share()
                        : child.getSupplyReport().heldShare()),
                sumChildren(SupplyBalancer::getCutOffShare),
                SlotValues.copyOf(firstEpochSlot, importsWh),
                answering ? signal.round().id() : lastRoundId,
                SlotValues.copyOf(firstEpochSlot, offeredWh),
                releasedShare,
                hasExcessShare,
                SlotValues.copyOf(firstEpochSlot, transferredWh),
                requestsRound,
                SlotValues.copyOf(firstEpochSlot, requestedWh),
                hasClaims,
                sumChildren(child -> child.mayAnswer() ? child.getSupplyReport().traderCount() : 0));
    }

    /** Returns the next round if one is needed and due, and otherwise the present one as committed. Its id is the time of its opening. */
    private Round planNextRound() {
        Round round = signal.round();
        SupplyReport report = link.getSupplyReport();
        boolean connected = report.cutOffShare() == 0;
        boolean quiet = connected && report.traderCount() <= MAX_QUIET_TRADER_COUNT;
        boolean staysQuiet = quiet && round.quiet() && !report.hasExcessShare();
        // A rebate or a limit order may wait for the round, or the last one may have kept its tranche.
        boolean mayBeAwaited = false;
        long[] levelsWh = new long[horizon.getSlotCount()];
        long[] spansWh = new long[horizon.getSlotCount()];
        roundDue |= report.requestsRound() || report.hasExcessShare();
        for (int slot = 0; slot < levelsWh.length; slot++) {
            long epochSlot = horizon.toEpochSlot(slot);
            long oldLevelWh = round.levelsWh().get(epochSlot);
            long importWh = IntegerMath.saturate(report.importsWh().get(epochSlot));
            boolean mayStep = staysQuiet && link.getCurves().countTranches(epochSlot) > 1;
            levelsWh[slot] = importWh;
            if (mayStep && (report.hasClaims() || report.requestedWh().get(epochSlot) != 0)) {
                levelsWh[slot] = computeQuietLevelWh(epochSlot, oldLevelWh, importWh);
                boolean crossesEdge =
                        link.getCurves().clampToTranche(epochSlot, oldLevelWh, levelsWh[slot]) != levelsWh[slot];
                spansWh[slot] = crossesEdge ? levelsWh[slot] - oldLevelWh : 0;
            }
            boolean isMoving = importWh != oldLevelWh || importWh != levelsWh[slot];
            roundDue |= isMoving;
            mayBeAwaited |= mayStep && isMoving;
        }
        long nowMillis = horizon.getClock().getRealMillis();
        SlotValues levels = SlotValues.copyOf(horizon.toEpochSlot(0), levelsWh);
        // The open offer of a feeder that is cut off keeps its shard from releasing, which must not stop the balancing.
        if (report.hasExcessShare() && (connected || !round.movesShares()) && nowMillis != round.id()) {
            return new Round(nowMillis, true, levels, SlotValues.ZEROS, connected, true, false);
        }
        int minIntervalMillis = pace.isDeferring() ? BUSY_ROUND_INTERVAL_MILLIS : ROUND_INTERVAL_MILLIS;
        // New curves can put the loads into different tranches, so they carry the level without a delay. A share round
        // has balanced nothing.
        boolean isUrgent =
                link.getPeriods().lastId() != roundPeriodId || mayBeAwaited || (round.movesShares() && connected);
        long intervalMillis = isUrgent ? 1 : minIntervalMillis;
        if (roundDue && Math.abs(nowMillis - round.id()) >= intervalMillis) {
            roundPeriodId = link.getPeriods().lastId();
            roundDue = false;
            return new Round(
                    nowMillis,
                    true,
                    levels,
                    SlotValues.copyOf(horizon.toEpochSlot(0), spansWh),
                    connected,
                    false,
                    quiet);
        }
        reportDue = roundDue;
        return new Round(
                round.id(),
                false,
                round.levelsWh(),
                SlotValues.ZEROS,
                round.connected(),
                round.movesShares(),
                round.quiet());
    }

    /** Returns the next level on the way to {@code importWh}, and then to the requested depth in its tranche. */
    private long computeQuietLevelWh(long epochSlot, long oldLevelWh, long importWh) {
        SupplyCurves curves = link.getCurves();
        long requestedWh = link.getSupplyReport().requestedWh().get(epochSlot);
        // The shard could not give all of a span that included requests, but would pay its mean price.
        long levelWh = curves.clampToTranche(epochSlot, oldLevelWh, importWh) == importWh
                ? curves.clampToTranche(epochSlot, importWh, IntegerMath.saturate(importWh + requestedWh))
                : importWh;
        // A shard can take only its own part of a tranche in one round, so the others may still offer some.
        int sign = Long.signum(levelWh - oldLevelWh);
        boolean hasUnusedDepth = sign * link.getSupplyReport().offeredWh().get(epochSlot) < 0;
        return hasUnusedDepth ? curves.clampToTranche(epochSlot, oldLevelWh, levelWh) : levelWh;
    }

    /** Must follow the reading of the boundary. */
    public void readOrWriteFields(Codec codec) {
        signal = link.getSupplySignal();
        if (!codec.hasFieldsOf(4)) {
            LegacySlices.skipBalancer(codec);
        } else {
            reportDue = codec.readOrWriteField(reportDue);
            roundDue = codec.readOrWriteField(roundDue);
            roundPeriodId = codec.readOrWriteField(roundPeriodId);
        }
    }
}
