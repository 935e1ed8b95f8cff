package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.OrderSorter;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.TimelineEntry;

/**
 * A built-in scenario in memory. Only the network and the timed operations are stored: devices, homes and base load
 * are regenerated for each feeder on request, and orders only by {@link #openOrders}.
 */
public final class GeneratedScenario implements Scenario {
    private final GeneratorOptions options;
    private final ScenarioCalendar calendar;
    private final Grid grid;
    private final List<TimedOperation> timedOperations;

    public GeneratedScenario(GeneratorOptions options) {
        this(options, calendar -> new SyntheticGrid(options, calendar));
    }

    /**
     * Generates supply, limit events and orders for the network, base load and devices of {@code source}. The scale
     * applies only if {@code source} has no devices. The shortage does not apply, because the limits are given.
     */
    public GeneratedScenario(GeneratorOptions options, Scenario source) {
        this(options, calendar -> new ExistingGrid(options, calendar, source));
    }

    private GeneratedScenario(GeneratorOptions options, Function<ScenarioCalendar, Grid> gridFactory) {
        this.options = options;
        calendar = new ScenarioCalendar(options);
        grid = gridFactory.apply(calendar);
        List<TimedOperation> operations = new ArrayList<>();
        if (options.kind() != ScenarioKind.AMPLE) {
            operations.addAll(new DeratingGenerator(options, calendar, grid).generateEvents());
        }
        operations.addAll(SupplyGenerator.generatePublications(options, calendar, grid));
        operations.sort(TimelineEntry.BY_TIME);
        timedOperations = List.copyOf(operations);
    }

    /** Returns the scale that gives {@code source} one device per 2 kW of its feeders' peak base load. */
    public static double computeDefaultScale(Scenario source) {
        return ExistingGrid.computeDefaultScale(source);
    }

    /** Returns a feeder's homes with their devices; no homes for any other node. */
    public List<Home> getHomes(String feederId) {
        return Home.groupDevices(options.seed(), feederId, grid.getDevices(feederId));
    }

    @Override
    public Network getNetwork() {
        return grid.getNetwork();
    }

    @Override
    public MarketParameters getParameters() {
        return grid.getParameters();
    }

    @Override
    public long getMarginWatts(String nodeId) {
        return grid.getMarginWatts(nodeId);
    }

    @Override
    public List<BaseLoad> getBaseLoad(String nodeId) {
        return grid.getBaseLoad(nodeId);
    }

    @Override
    public void forEachDevice(Consumer<Device> action) {
        getNetwork().getNodes().forEach(node -> grid.getDevices(node.id()).forEach(action));
    }

    @Override
    public List<TimedOperation> getTimedOperations() {
        return timedOperations;
    }

    @Override
    public Cursor<OrderRow> openOrders(Consumer<String> refusalHandler) {
        return OrderSorter.sortByTime(action -> {
            CommandGenerator generator = new CommandGenerator(options, calendar, action);
            getNetwork().getNodes().forEach(node -> getHomes(node.id()).forEach(generator::generateCommands));
        });
    }
}
