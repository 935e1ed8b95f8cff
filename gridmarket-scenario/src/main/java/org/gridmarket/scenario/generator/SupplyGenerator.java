package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.scenario.TimedOperation;

/** Generates each root's merit order: published once a day, then republished as the wind forecast changes. */
final class SupplyGenerator {
    /** A tranche whose quantity is a share of the root's typical peak demand. */
    private record Plant(double poundsPerMwh, double share) {}

    private static final List<Plant> DISPATCHABLE_PLANTS = List.of(
            new Plant(55, 0.3), new Plant(80, 0.25), new Plant(100, 0.3), new Plant(130, 0.4), new Plant(180, 0.6));
    private static final double RESERVE_POUNDS_PER_MWH = 280;
    private static final double WIND_SHARE = 0.6;
    private static final double FLEXIBLE_WATTS_PER_DEVICE = 650;

    private static final int PUBLICATION_INTERVAL_HOURS = 3;
    private static final int PUBLISHED_HOURS = 30;
    private static final int WIND_DROP_HOUR = 19;
    private static final double WIND_DROP_FEEDER_SHARE = 2.0 / 9;
    private static final double WIND_SHARE_AFTER_DROP = 0.1;

    private final GeneratorOptions options;
    private final ScenarioCalendar calendar;
    private final Grid grid;
    private final NetworkNode root;
    private final long[] baseLoadWatts;
    private int feederCount;
    private long deviceCount;
    private final double typicalPeakWatts;
    private boolean hasWindDrop;

    private SupplyGenerator(GeneratorOptions options, ScenarioCalendar calendar, Grid grid, NetworkNode root) {
        this.options = options;
        this.calendar = calendar;
        this.grid = grid;
        this.root = root;
        baseLoadWatts = new long[calendar.getPeriodIndex(calendar.getEndMillis())];
        addSubtree(root);
        typicalPeakWatts = Arrays.stream(baseLoadWatts).reduce(0, Math::max) + FLEXIBLE_WATTS_PER_DEVICE * deviceCount;
    }

    static List<TimedOperation> generatePublications(GeneratorOptions options, ScenarioCalendar calendar, Grid grid) {
        List<SupplyGenerator> generators = grid.getNetwork().getRoots().stream()
                .map(root -> new SupplyGenerator(options, calendar, grid, root))
                .toList();
        if (options.kind() == ScenarioKind.WIND_DROP) {
            selectWindDropRoots(generators);
        }
        List<TimedOperation> publications = new ArrayList<>();
        for (int dayIndex = 0; dayIndex < calendar.getDayCount(); dayIndex++) {
            for (SupplyGenerator generator : generators) {
                generator.publishDay(dayIndex, publications);
            }
        }
        return publications;
    }

    /** Selects the first root, and each further one that brings the feeder count closer to the target. */
    private static void selectWindDropRoots(List<SupplyGenerator> generators) {
        double missingCount = WIND_DROP_FEEDER_SHARE
                * generators.stream()
                        .mapToInt(generator -> generator.feederCount)
                        .sum();
        for (int index = 0; index < generators.size(); index++) {
            SupplyGenerator generator = generators.get(index);
            generator.hasWindDrop = index == 0 || generator.feederCount < 2 * missingCount;
            missingCount -= generator.hasWindDrop ? generator.feederCount : 0;
        }
    }

    private void addSubtree(NetworkNode node) {
        feederCount += node.kind() == NodeKind.FEEDER ? 1 : 0;
        deviceCount += grid.getDeviceCount(node.id());
        for (BaseLoad load : grid.getBaseLoad(node.id())) {
            baseLoadWatts[calendar.getPeriodIndex(load.startMillis())] += load.watts();
        }
        grid.getNetwork().getChildren(node.id()).forEach(this::addSubtree);
    }

    private void publishDay(int dayIndex, List<TimedOperation> publications) {
        int startHour = options.kind().getStartHour();
        long endMillis = Math.min(calendar.getEndMillis(), calendar.toMillis(dayIndex, startHour + PUBLISHED_HOURS));
        RandomSource random = new RandomSource(options.seed(), "supply", root.id(), dayIndex);
        for (int hour = startHour; hour < startHour + 24 && calendar.toMillis(dayIndex, hour) < endMillis; hour++) {
            if ((hour - startHour) % PUBLICATION_INTERVAL_HOURS != 0 && !(hasWindDrop && hour == WIND_DROP_HOUR)) {
                continue;
            }
            double forecastFactor =
                    random.nextFactor(0.08) * (hasWindDrop && hour >= WIND_DROP_HOUR ? WIND_SHARE_AFTER_DROP : 1);
            boolean hasPriceCut = options.kind() == ScenarioKind.HERDING && hour >= CommandGenerator.HERD_HOUR;
            long timeMillis = calendar.toMillis(dayIndex, hour);
            List<SlotSupply> slots = new ArrayList<>();
            for (long millis = timeMillis;
                    millis < endMillis;
                    millis += grid.getParameters().getSlotMillis()) {
                slots.add(buildSlot(
                        millis, forecastFactor * calendar.findWeather(millis).windFactor(), hasPriceCut));
            }
            publications.add(new TimedOperation(timeMillis, new Operation.PublishSupply(root.id(), slots)));
        }
    }

    private SlotSupply buildSlot(long startMillis, double windFactor, boolean hasPriceCut) {
        double hour = ScenarioCalendar.toLocalHour(startMillis);
        // Wholesale prices follow national demand, rise when wind is scarce, and fall below zero under strong sun.
        double priceFactor = (0.6 + 0.8 * LoadShapes.computeDemand(startMillis))
                * (1.2 - 0.4 * windFactor)
                * (hasPriceCut && hour >= 2 && hour < 4 ? 0.1 : 1);
        double solarDiscount = 45
                * LoadShapes.computeSolar(startMillis)
                * calendar.findWeather(startMillis).solarFactor();
        List<Tranche> tranches = new ArrayList<>();
        tranches.add(createTranche(20 * priceFactor - solarDiscount, WIND_SHARE * windFactor * typicalPeakWatts));
        for (Plant plant : DISPATCHABLE_PLANTS) {
            tranches.add(createTranche(
                    plant.poundsPerMwh() * priceFactor - solarDiscount, plant.share() * typicalPeakWatts));
        }
        // The reserve covers the root's whole limit, so only the network causes a shortage.
        tranches.add(createTranche(RESERVE_POUNDS_PER_MWH * priceFactor, (double) root.importLimitWatts()));
        return new SlotSupply(startMillis, tranches);
    }

    private static Tranche createTranche(double poundsPerMwh, double watts) {
        return new Tranche((int) Math.round(100 * poundsPerMwh), Math.round(watts));
    }
}
