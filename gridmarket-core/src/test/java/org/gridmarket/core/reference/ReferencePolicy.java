package org.gridmarket.core.reference;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.order.ServiceLevel;

/**
 * The default allocation policy over several days, on one feeder whose cold start expects a shortage. Each home has one device of
 * {@link #RATING_WATTS} and at most one buy, whose window is whole half hours. Slots are counted from the start of the run.
 */
final class ReferencePolicy {
    static final int HOME_COUNT = 14;
    static final int LIMIT_WATTS = 8000;
    static final int RATING_WATTS = 4000;

    private static final long PPM = 1_000_000;
    private static final int SLOT_SECONDS = 1800;
    private static final int SLOTS_PER_DAY = 48;
    private static final int MIDNIGHT_SLOT = 2;
    private static final long SLOT_WH = RATING_WATTS / 2;
    private static final long TYPICAL_DAILY_WH = 6666;
    private static final long TYPICAL_DAILY_KWH = 7;

    static final class Order {
        final Map<Integer, Long> energyWhBySlot = new TreeMap<>();
        int home;
        ServiceLevel level;
        long energyWh;
        int firstSlot;
        int endSlot;
        long deniedWh;
        Chain chain = new Chain();

        long sumFilledWh() {
            return energyWhBySlot.values().stream().reduce(0L, Long::sum);
        }

        long computeUnfilledWh() {
            return energyWh - sumFilledWh();
        }

        long computeUnusedWh(int slot) {
            return SLOT_WH - energyWhBySlot.getOrDefault(slot, 0L);
        }

        long computeWindowWh(long fromSecond) {
            return RATING_WATTS
                    * ((long) endSlot * SLOT_SECONDS - Math.max(fromSecond, (long) firstSlot * SLOT_SECONDS))
                    / 3600;
        }
    }

    /** A home's cancelled orders, each placed inside the window of the earlier ones. */
    private static final class Chain {
        long filledWh;
        long deniedWh;
        int firstSlot = Integer.MAX_VALUE;
        int endSlot;
        long elapsedPercent;

        void addWindow(Order order, int currentSlot) {
            if (endSlot > 0) {
                updateElapsedPercent(firstSlot, endSlot, currentSlot);
            }
            updateElapsedPercent(order.firstSlot, order.endSlot, currentSlot);
            firstSlot = Math.min(firstSlot, order.firstSlot);
            endSlot = Math.max(endSlot, order.endSlot);
        }

        private void updateElapsedPercent(int fromSlot, int toSlot, int currentSlot) {
            elapsedPercent = Math.max(elapsedPercent, 100L * (currentSlot - fromSlot) / (toSlot - fromSlot));
        }

        long computeUnearnedWh(long withdrawnWh) {
            return filledWh == 0 ? 0 : filledWh - filledWh * filledWh / (filledWh + withdrawnWh);
        }
    }

    private static final class Account {
        long demandWh;
        long unservedWh;
        long recentWh;
        long unearnedWh;

        void applyDecay(int retainedPercent) {
            demandWh = demandWh * retainedPercent / 100;
            unservedWh = unservedWh * retainedPercent / 100;
            recentWh = recentWh * 3 / 4;
        }
    }

    final Map<Integer, Order> ordersByHome = new TreeMap<>();
    int penaltyCount;

    private final List<Account> homes =
            Stream.generate(Account::new).limit(HOME_COUNT).toList();
    private final List<Account> levels = Stream.generate(Account::new).limit(3).toList();
    private final Map<Integer, Chain> chainsByHome = new TreeMap<>();
    private final int[] waitingPercents = new int[SLOTS_PER_DAY];
    private final int[] shortagePercents = new int[SLOTS_PER_DAY];
    private final IntUnaryOperator priceBySlot;
    private int currentSlot;
    private int gateSlot;
    private long capPermille;
    private long observedWh;
    private int coldEndSlot = Integer.MAX_VALUE;

    ReferencePolicy(IntUnaryOperator priceBySlot) {
        this.priceBySlot = priceBySlot;
    }

    void placeOrder(Order order) {
        ordersByHome.put(order.home, order);
        Chain chain = chainsByHome.get(order.home);
        if (chain != null && order.firstSlot < chain.endSlot) {
            order.chain = chain;
            order.deniedWh = Math.min(chain.deniedWh, order.energyWh);
            chain.deniedWh -= order.deniedWh;
            chain.addWindow(order, currentSlot);
            addUnearnedWh(order, -chain.computeUnearnedWh(computeClaimedWh(order)));
        }
        fillOrder(order);
    }

    /** Cancels at the start of the current slot. */
    void cancelOrder(Order order) {
        long claimedWh = computeClaimedWh(order);
        long deniedWh = Math.min(order.deniedWh, order.computeUnfilledWh());
        order.energyWhBySlot.keySet().removeIf(slot -> slot >= currentSlot);
        Chain chain = order.chain;
        chain.filledWh += order.sumFilledWh();
        chain.deniedWh += deniedWh;
        if (computeLevelShortfallPpm(order) > 0 && chain.filledWh + chain.deniedWh > 0) {
            chain.addWindow(order, currentSlot);
            chainsByHome.put(order.home, chain);
            addUnearnedWh(order, chain.computeUnearnedWh(claimedWh - order.sumFilledWh()));
        }
        finishOrder(order, 0);
    }

    private long computeClaimedWh(Order order) {
        return order.sumFilledWh() + Math.min(order.computeUnfilledWh(), 4 * order.computeWindowWh(getSecond()));
    }

    private void addUnearnedWh(Order order, long energyWh) {
        Account home = homes.get(order.home);
        long capacityWh = 1000 * TYPICAL_DAILY_KWH;
        home.unearnedWh += energyWh * Math.max(100, 3 * order.chain.elapsedPercent) / 100;
        long overflowWh = Math.max(0, home.unearnedWh - capacityWh);
        home.unearnedWh = Math.max(-capacityWh, home.unearnedWh - overflowWh);
        home.unservedWh -= overflowWh * Math.min(4 * PPM, 20 * computeLevelShortfallPpm(order)) / PPM;
        penaltyCount += overflowWh > 0 ? 1 : 0;
    }

    /** Moves to the gate of the next slot. */
    void openGate() {
        gateSlot++;
        int waitingCount = 0;
        for (Order order : ordersByHome.values()) {
            if (order.firstSlot <= currentSlot
                    && order.computeUnfilledWh() > 0
                    && order.computeUnusedWh(currentSlot) > 0) {
                order.deniedWh += order.computeUnusedWh(currentSlot);
                waitingCount++;
            }
        }
        waitingPercents[currentSlot % SLOTS_PER_DAY] = (int) Math.ceil(100.0 * waitingCount / HOME_COUNT);
        serveQueue();
    }

    /** Moves to the start of the next slot. */
    void closeSlot() {
        List.copyOf(ordersByHome.values()).stream()
                .filter(order -> order.endSlot == gateSlot)
                .forEach(this::expireOrder);
        currentSlot++;
        shortagePercents[currentSlot % SLOTS_PER_DAY] = shortagePercents[currentSlot % SLOTS_PER_DAY] * 3 / 4;
        if (currentSlot % SLOTS_PER_DAY == MIDNIGHT_SLOT) {
            homes.forEach(account -> account.applyDecay(99));
            levels.forEach(account -> account.applyDecay(75));
        }
        capPermille = computeCapPermille();
        serveQueue();
    }

    private long computeCapPermille() {
        long[] ratios = IntStream.range(0, HOME_COUNT)
                .mapToLong(home -> homes.get(home).recentWh
                        + (ordersByHome.containsKey(home) ? ordersByHome.get(home).energyWh : 0))
                .filter(energyWh -> energyWh > 0)
                .map(energyWh -> energyWh / TYPICAL_DAILY_KWH)
                .sorted()
                .toArray();
        if (ratios.length < 8) {
            return 0;
        }
        long upper = ratios[(ratios.length - 1) * 9 / 10];
        return Math.max(2000, upper + (4 + 128 / ratios.length) * (upper - ratios[(ratios.length - 1) / 2]));
    }

    private void expireOrder(Order order) {
        long unservedWh = Math.min(order.deniedWh, Math.max(0, computeCountedWh(order) - order.sumFilledWh()));
        for (int slot = order.firstSlot; unservedWh > 0 && slot < order.endSlot; slot++) {
            int daySlot = slot % SLOTS_PER_DAY;
            shortagePercents[daySlot] = Math.max(shortagePercents[daySlot], waitingPercents[daySlot]);
        }
        finishOrder(order, unservedWh);
    }

    private void finishOrder(Order order, long unservedWh) {
        ordersByHome.remove(order.home);
        long demandWh = order.sumFilledWh() + unservedWh;
        for (Account account : List.of(homes.get(order.home), levels.get(order.level.ordinal()))) {
            account.demandWh += demandWh;
            account.recentWh += demandWh;
            account.unservedWh += unservedWh;
            account.unearnedWh = Math.max(0, account.unearnedWh - demandWh / 10);
        }
        observedWh += Math.min(demandWh, TYPICAL_DAILY_WH);
        if (2 * observedWh > HOME_COUNT * TYPICAL_DAILY_WH) {
            coldEndSlot = Math.min(coldEndSlot, currentSlot + SLOTS_PER_DAY);
        }
    }

    void serveQueue() {
        ordersByHome.values().stream()
                .sorted(Comparator.comparingLong(this::computeRank).reversed())
                .toList()
                .forEach(this::fillOrder);
    }

    private void fillOrder(Order order) {
        long advanceWh = computeAdvanceLimitWh(order) - order.sumFilledWh();
        List<Integer> slots = IntStream.range(Math.max(currentSlot, order.firstSlot), order.endSlot)
                .boxed()
                .sorted(Comparator.comparingLong(
                        slot -> priceBySlot.applyAsInt(slot) + computeShadowPrice(order, slot)))
                .toList();
        for (int slot : slots) {
            long waitingWh =
                    computeWaitingWh(order, slots, priceBySlot.applyAsInt(slot) + computeShadowPrice(order, slot));
            long energyWh = Math.min(order.computeUnfilledWh() - waitingWh, computeBookableWh(order, slot));
            energyWh = isShortageExpected(slot) ? Math.min(energyWh, advanceWh) : energyWh;
            if (energyWh > 0) {
                order.energyWhBySlot.merge(slot, energyWh, Long::sum);
                advanceWh -= isShortageExpected(slot) ? energyWh : 0;
            }
            if (order.computeUnfilledWh() <= waitingWh) {
                break;
            }
        }
    }

    /** Returns the energy that waits for held-back headroom below {@code price}, while dearer slots could take the whole queue. */
    private long computeWaitingWh(Order order, List<Integer> slots, long price) {
        long otherQueuedWh = ordersByHome.values().stream()
                .filter(other -> other != order)
                .mapToLong(Order::computeUnfilledWh)
                .sum();
        long heldWh = 0;
        long totalHeldWh = 0;
        long dearWh = 0;
        long totalDearWh = 0;
        for (int slot : slots) {
            long freeWh = LIMIT_WATTS / 2 - sumSoldWh(slot);
            long bookableWh = computeBookableWh(order, slot);
            long laterWh = Math.min(order.computeUnusedWh(slot), freeWh) - bookableWh;
            if (isShortageExpected(slot)) {
                return 0;
            }
            if (slot <= gateSlot) {
                continue;
            }
            if (priceBySlot.applyAsInt(slot) < price && laterWh > 0) {
                heldWh += laterWh;
                totalHeldWh += freeWh - bookableWh;
            } else if (priceBySlot.applyAsInt(slot) >= price && bookableWh > 0) {
                dearWh += bookableWh;
                totalDearWh += freeWh;
            }
        }
        return Math.max(0, Math.min(Math.min(heldWh, dearWh), Math.min(totalHeldWh, totalDearWh) - otherQueuedWh));
    }

    private long computeBookableWh(Order order, int slot) {
        return Math.max(0, Math.min(order.computeUnusedWh(slot), computeOpenWh(order, slot)));
    }

    private long sumSoldWh(int slot) {
        return ordersByHome.values().stream()
                .mapToLong(other -> other.energyWhBySlot.getOrDefault(slot, 0L))
                .sum();
    }

    private long computeOpenWh(Order order, int slot) {
        long heldWatts =
                LIMIT_WATTS * 15L * (order.level.ordinal() + 1) / 100 * Math.max(0, Math.min(8, slot - gateSlot)) / 8;
        long openWh = (LIMIT_WATTS - heldWatts) / 2 - sumSoldWh(slot);
        return slot > gateSlot && openWh < 50 ? 0 : openWh;
    }

    boolean isCold() {
        return currentSlot < coldEndSlot;
    }

    private boolean isShortageExpected(int slot) {
        return slot > gateSlot && (isCold() || shortagePercents[slot % SLOTS_PER_DAY] > 0);
    }

    private long computeShadowPrice(Order order, int slot) {
        if (!isShortageExpected(slot)) {
            return 0;
        }
        return isCold()
                ? 20_000L * Math.min(24, order.endSlot - 1 - slot) / 24
                : 20_000L
                        * shortagePercents[slot % SLOTS_PER_DAY]
                        / IntStream.of(shortagePercents).max().orElseThrow();
    }

    private long getSecond() {
        return (long) gateSlot * SLOT_SECONDS - (gateSlot > currentSlot ? 120 : 0);
    }

    long computeCountedWh(Order order) {
        long quotaWh = Math.max(0, capPermille * TYPICAL_DAILY_KWH - homes.get(order.home).recentWh);
        return capPermille == 0 ? order.energyWh : Math.min(order.energyWh, quotaWh);
    }

    long computeLevelShortfallPpm(Order order) {
        Account level = levels.get(order.level.ordinal());
        return level.unservedWh * PPM / Math.max(1, level.demandWh);
    }

    long computeHomeShortfallPpm(Order order, long addedDemandWh, long addedUnservedWh) {
        Account home = homes.get(order.home);
        long unservedWh = home.unservedWh + addedUnservedWh + 2000 * computeLevelShortfallPpm(order) / PPM;
        return Math.max(-PPM, Math.floorDiv(unservedWh * PPM, home.demandWh + addedDemandWh + 2000));
    }

    long computeRank(Order order) {
        long feasibleWh = order.sumFilledWh() + order.deniedWh + order.computeWindowWh((long) gateSlot * SLOT_SECONDS);
        long demandWh = Math.min(computeCountedWh(order), Math.min(feasibleWh, order.computeWindowWh(0)));
        long remainingWh = order.computeWindowWh(getSecond());
        long pacedWh = demandWh * (order.energyWh * remainingWh / order.computeWindowWh(0)) / order.energyWh;
        long expectedWh = Math.min(pacedWh, remainingWh * 35 / 100);
        long shortfallPpm = computeHomeShortfallPpm(order, demandWh, demandWh - order.sumFilledWh() - expectedWh);
        long priority = shortfallPpm < 0
                ? 500_000_000 / (50_000 - shortfallPpm)
                : 10_000 + shortfallPpm * PPM / (1_020_000 - shortfallPpm);
        return switch (order.level) {
            case GOLD -> (1 << 30) + priority;
            case SILVER -> 2 * priority;
            case BRONZE -> priority;
        };
    }

    long computeAdvanceLimitWh(Order order) {
        long meanPpm = computeLevelShortfallPpm(order);
        long sharePpm = meanPpm == 0 ? PPM : PPM - 12 * (2 * meanPpm - computeHomeShortfallPpm(order, 0, 0));
        sharePpm = isCold() && order.level != ServiceLevel.GOLD ? 0 : sharePpm;
        sharePpm = Math.max(Math.max(0, sharePpm), order.level == ServiceLevel.BRONZE ? 0 : PPM / 2 - 2 * meanPpm);
        long feasibleWh = Math.min(computeCountedWh(order), order.computeWindowWh(0));
        return sharePpm >= PPM ? order.energyWh : (feasibleWh * sharePpm + PPM - 1) / PPM;
    }
}
