package org.gridmarket.core.policy;

import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.config.Rules;
import org.gridmarket.core.migration.VersionOnePolicy;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.order.HomeRow;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** The allocation rules of this package, which give the homes of a service level equal shares of their demand over time. */
public final class FairSharePolicy implements AllocationPolicy {
    /** The layout of {@link #readOrWriteFields}. It can change without {@link Codec#FORMAT_VERSION}. Version 1 stored no number. */
    private static final int STATE_VERSION = 3;

    /** A gold or silver order may always book this share ahead, less {@link #SHORTFALL_MULTIPLE} times its level's shortfall. */
    private static final int MIN_ADVANCE_PPM = 500_000;

    /** A home may book ahead in full once its shortfall is this multiple of its level's. */
    private static final int SHORTFALL_MULTIPLE = 2;

    /** In a cold start, the shadow price falls to zero over this time before an order's deadline. */
    private static final int COLD_RAMP_SECONDS = 43_200;

    /** The result of {@link #beginRevision} while the level has no shortfall, so that inflating an order gains nothing. */
    private static final int UNTRACKED_CLAIM = -1;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Rules rules;
    private final DeviceTable devices;
    private final OrderTable orders;
    private final HomeAccounts accounts;
    private final Shortfalls shortfalls;
    private final DemandCap demandCap;
    private final CancelledOrders cancelledOrders;
    private final WithdrawalPenalty withdrawalPenalty;
    private final ScarcityForecast scarcity;
    private final ColdStart coldStart;

    public FairSharePolicy(AllowanceState allowanceState, DeviceTable devices, OrderTable orders) {
        this.devices = devices;
        this.orders = orders;
        this.allowanceState = allowanceState;
        horizon = allowanceState.getHorizon();
        rules = horizon.getRules();
        accounts = new HomeAccounts(orders.getIndex().getHomes());
        shortfalls = new Shortfalls(orders, accounts);
        demandCap = new DemandCap(orders, accounts);
        cancelledOrders = new CancelledOrders(horizon, orders);
        withdrawalPenalty = new WithdrawalPenalty(allowanceState, orders, accounts, cancelledOrders);
        scarcity = new ScarcityForecast(horizon, devices);
        coldStart = new ColdStart(allowanceState, devices, orders);
    }

    private boolean isFirstCome() {
        return rules.get(Parameter.RANK_BY_SHORTFALL) == 0;
    }

    @Override
    public Ranker createRanker() {
        return isFirstCome()
                ? new ArrivalRanker(horizon, orders)
                : new ShortfallRanker(allowanceState, devices, orders, shortfalls, demandCap);
    }

    @Override
    public int getLevelRank(int level) {
        return isFirstCome() ? 1 : ShortfallRanker.toRank(rules, level, 0);
    }

    @Override
    public long applyHoldback(long watts, int slot, int level) {
        return Holdback.computeOpenWatts(horizon, watts, slot, level);
    }

    @Override
    public boolean hasHoldback() {
        return rules.get(Parameter.HOLDBACK_PERMILLE) > 0;
    }

    @Override
    public boolean isShortageExpected(int row) {
        return scarcity.isShort(row) || coldStart.isActive();
    }

    @Override
    public long computeAdvanceLimitWh(int order) {
        long thresholdPpm = (long) SHORTFALL_MULTIPLE * shortfalls.getLevelShortfallPpm(order);
        long deferredPpm = thresholdPpm == 0
                ? 0
                : rules.get(Parameter.ADVANCE_SHARE_GAIN) * (thresholdPpm - computeHomeShortfallPpm(order));
        int level = orders.getLevel(order);
        if (level != ServiceLevel.GOLD.ordinal()) {
            deferredPpm = Math.max(deferredPpm, coldStart.getDeferredPpm(orders.getDirection(order)));
        }
        if (deferredPpm <= 0) {
            return orders.getEnergyWh(order);
        }
        // The minimum stays below the share that the level is served, or early orders would take everything in a deep
        // shortage.
        long minAdvancePpm = level == ServiceLevel.BRONZE.ordinal() ? 0 : Math.max(0, MIN_ADVANCE_PPM - thresholdPpm);
        long withheldPpm = Math.min(deferredPpm, IntegerMath.PPM - minAdvancePpm);
        long limitWh = computeAdvanceShareWh(order, withheldPpm);
        return orders.hasSiblings(order) ? Math.max(0, limitWh - sumRoundedUpWh(order, withheldPpm)) : limitWh;
    }

    /** The share is taken of the feasible, capped energy, or a larger request would book more. */
    private long computeAdvanceShareWh(int order, long withheldPpm) {
        long feasibleWh = Math.min(computeCountedWh(order), orders.computeWindowWh(order, 0));
        return feasibleWh - feasibleWh * withheldPpm / IntegerMath.PPM;
    }

    /**
     * An order may round its share up to one slot at its minimum power. Returns what its siblings of the same level have gained by
     * that, less what the others have left of their shares, so that a device rounds up only once.
     */
    private long sumRoundedUpWh(int order, long withheldPpm) {
        long totalWh = 0;
        for (int other = orders.getFirstSibling(order);
                other != OrderTable.NONE;
                other = orders.getNextSibling(other)) {
            if (other != order && orders.getMinWatts(other) > 0 && orders.getLevel(other) == orders.getLevel(order)) {
                long stepWh = Units.computeEnergyWh(orders.getMinWatts(other), horizon.getSlotSeconds());
                // An order that its limit price keeps from booking has left nothing.
                boolean canBook = orders.isQueued(other) && orders.getMaxCost(other) >= orders.getMaxCost(order);
                totalWh += IntegerMath.clamp(
                        orders.getFilledWh(other) - computeAdvanceShareWh(other, withheldPpm),
                        canBook ? -stepWh : 0,
                        stepWh);
            }
        }
        return Math.max(0, totalWh);
    }

    @Override
    public int computeShadowPrice(int order, int row) {
        long maxPrice = rules.get(Parameter.EXPECTED_RENT);
        if (!coldStart.expectsShortage(Horizon.toDirection(row))) {
            return (int) scarcity.scaleByScarcity(maxPrice, row);
        }
        // Without history, the end of a window is the best estimate of slots that few other windows cover.
        long secondsBeforeDeadline = orders.getDeadline(order) - horizon.getEndSecond(Horizon.toSlot(row));
        return (int) (maxPrice * IntegerMath.clamp(secondsBeforeDeadline, 0, COLD_RAMP_SECONDS) / COLD_RAMP_SECONDS);
    }

    /** An early end is harmless once the slot is ranked, because the headroom returns to the queue when the fill ends. */
    @Override
    public boolean yieldsPartSlot(int order, int row, boolean limitBinds) {
        int slot = Horizon.toSlot(row);
        boolean startsLate =
                orders.getEarliestStart(order) > Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond());
        boolean endsEarly = orders.getDeadline(order) < horizon.getEndSecond(slot) && !horizon.isRanked(slot);
        return (startsLate || endsEarly) && (limitBinds || isPredictedShort(row)) && !isFirstCome();
    }

    @Override
    public boolean isPredictedShort(int row) {
        return !horizon.hasReachedGate(Horizon.toSlot(row))
                && (coldStart.expectsShortage(Horizon.toDirection(row)) || scarcity.isShort(row));
    }

    @Override
    public int computeHomeShortfallPpm(int order) {
        return (int) shortfalls.computeHomeShortfallPpm(order, 0, 0);
    }

    @Override
    public int getLevelShortfallPpm(int order) {
        return shortfalls.getLevelShortfallPpm(order);
    }

    @Override
    public long computeCountedWh(int order) {
        return demandCap.computeCountedWh(order, orders.getEnergyWh(order));
    }

    @Override
    public void countDevice(int device, int sign) {
        coldStart.countDevice(device, sign);
        long dailyWh = Math.max(
                coldStart.estimateDailyWh(device, Direction.IMPORT),
                coldStart.estimateDailyWh(device, Direction.EXPORT));
        accounts.addTypicalDailyKwh(devices.getHome(device), sign * ((dailyWh + 999) / 1000));
    }

    @Override
    public long beginRevision(int order) {
        return shortfalls.getLevelShortfallPpm(order) > 0 ? withdrawalPenalty.beginRevision(order) : UNTRACKED_CLAIM;
    }

    @Override
    public void finishRevision(int order, long oldClaimedWh) {
        if (oldClaimedWh != UNTRACKED_CLAIM) {
            withdrawalPenalty.finishRevision(order, oldClaimedWh, shortfalls.getLevelShortfallPpm(order));
        }
    }

    @Override
    public void recordPlacement(int order) {
        CancelledOrders.Totals totals = cancelledOrders.findTotals(order);
        if (totals != null) {
            orders.recordDenial(order, totals.deniedWh, horizon.getTradingSecond());
            totals.deniedWh -= orders.getDeniedWh(order);
            withdrawalPenalty.finishRevision(order, 0, shortfalls.getLevelShortfallPpm(order));
        }
    }

    @Override
    public void recordDenial(Direction direction, long seconds) {
        scarcity.recordDenial(direction, seconds);
    }

    @Override
    public void recordFinishedOrder(int order) {
        if (orders.isCancelled(order) && shortfalls.getLevelShortfallPpm(order) > 0) {
            cancelledOrders.addOrder(order);
        }
        long unservedWh = orders.isCancelled(order)
                ? 0
                : IntegerMath.clamp(computeCountedWh(order) - orders.getFilledWh(order), 0, orders.getDeniedWh(order));
        if (unservedWh > 0) {
            scarcity.recordUnservedOrder(orders.getEarliestStart(order), orders.getDirection(order));
        }
        long demandWh = orders.getFilledWh(order) + unservedWh;
        shortfalls.recordFinishedOrder(order, demandWh, unservedWh);
        withdrawalPenalty.recordFinishedOrder(order, demandWh);
        coldStart.recordFinishedOrder(order, demandWh);
    }

    @Override
    public void closeSlot() {
        scarcity.closeSlot();
        cancelledOrders.removeEnded();
        if (horizon.getEndSecond(0) % Horizon.SECONDS_PER_DAY == 0) {
            shortfalls.applyDailyDecay();
        }
    }

    @Override
    public void review(boolean hasClosedSlot) {
        if (hasClosedSlot) {
            orders.recountLiveEnergy(horizon.getStartSecond(horizon.getSlotCount()));
            demandCap.updateCaps();
        }
        if (coldStart.isActive()) {
            coldStart.updateDemandRatios();
        }
        refreshForecast();
    }

    @Override
    public void refreshForecast() {
        coldStart.updateDeferredShares();
    }

    @Override
    public void report() {
        coldStart.report(allowanceState.getLink());
        shortfalls.report(allowanceState.getLink());
    }

    @Override
    public void forEachRememberedDevice(IntConsumer action) {
        cancelledOrders.forEachDevice(action);
    }

    @Override
    public void archiveHome(int home) {
        accounts.archiveHome(home, devices.getHomeId(home));
    }

    @Override
    public void unarchiveHome(int home) {
        accounts.unarchiveHome(home, devices.getHomeId(home));
    }

    @Override
    public long getArchivedBytes() {
        return accounts.getArchivedBytes();
    }

    @Override
    public void readOrWriteFields(Codec codec) {
        int version = codec.hasFieldsOf(2) ? codec.readOrWriteField(STATE_VERSION) : 1;
        if (version == 1) {
            VersionOnePolicy stored = new VersionOnePolicy(
                    codec,
                    accounts.getHomes(),
                    HomeRow.ACCOUNTS,
                    shortfalls::readOrWriteFields,
                    scarcity::readOrWriteFields,
                    demandCap::readOrWriteFields);
            scarcity.completeUpgrade(stored);
            coldStart.completeUpgrade(stored);
        } else if (version >= 2 && version <= STATE_VERSION) {
            accounts.readOrWriteFields(codec);
            shortfalls.readOrWriteFields(codec);
            scarcity.readOrWriteFields(codec);
            demandCap.readOrWriteFields(codec);
            coldStart.readOrWriteFields(codec);
            if (version > 2) {
                cancelledOrders.readOrWriteFields(codec);
            }
        } else {
            throw new InvalidInputException("allocation policy state has version " + version
                    + ", but this release reads versions 1 to " + STATE_VERSION);
        }
    }

    @Override
    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, withdrawalPenalty, accounts);
        cancelledOrders.collectHotObjects(objects);
        shortfalls.collectHotObjects(objects);
        demandCap.collectHotObjects(objects);
        scarcity.collectHotObjects(objects);
        coldStart.collectHotObjects(objects);
    }
}
