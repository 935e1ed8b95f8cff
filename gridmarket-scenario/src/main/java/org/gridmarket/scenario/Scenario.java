package org.gridmarket.scenario;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.scenario.csv.ProblemHandler;

/**
 * The input of a run. {@link #open} reads one from a directory; generators and importers build one in memory. Devices
 * and orders are streamed, because there can be millions. All methods may be called from several threads.
 */
public interface Scenario {
    /** Reads a scenario directory, or throws {@code InvalidInputException} for the first problem outside orders.csv. */
    static Scenario open(Path directory) {
        return new ScenarioDirectory(directory, ProblemHandler.THROWING);
    }

    /** As {@link #open}, for a directory that a generator or an importer completes. Only network.csv is required. */
    static Scenario openPartial(Path directory) {
        return new ScenarioDirectory(directory, Set.of(), ProblemHandler.THROWING);
    }

    Network getNetwork();

    MarketParameters getParameters();

    /** Returns the headroom that the node's market keeps unsold in each direction. */
    long getMarginWatts(String nodeId);

    /** Returns the node's own base load, in time order. */
    List<BaseLoad> getBaseLoad(String nodeId);

    /** Returns a warning if the setup leaves feeders that sell nothing until they get a forecast. */
    default Optional<String> describeMissingForecasts() {
        List<String> feederIds = SetupOperations.listFeedersWithoutForecast(this);
        return feederIds.stream()
                .findFirst()
                .map(firstId -> "base_load.csv has no row for " + feederIds.size() + " of the feeders, such as '"
                        + firstId + "'; they sell nothing until they have a forecast, which may be 0 kW");
    }

    void forEachDevice(Consumer<Device> action);

    /** Returns the supply publications and limit events, in time order. */
    List<TimedOperation> getTimedOperations();

    /**
     * Opens the order rows in time order; rows with equal times keep their original order. A malformed row throws
     * {@code InvalidInputException} from this call, before any row is returned. A row may name an unknown device.
     *
     * @param refusalHandler receives a message for each row that is skipped because its terms are out of range for
     *     every market, such as an energy of zero
     */
    Cursor<OrderRow> openOrders(Consumer<String> refusalHandler);

    /** Opens {@link #getTimedOperations} and {@link #openOrders} as one sequence. At equal times operations are first. */
    default Cursor<TimelineEntry> openTimeline(Consumer<String> refusalHandler) {
        return new MergingCursor<TimelineEntry>(
                List.of(Cursor.of(getTimedOperations()), openOrders(refusalHandler)), TimelineEntry.BY_TIME);
    }

    /**
     * Emits the operations that set every market up, in an order in which they can be applied: one {@code Configure}
     * for all shards, then only {@code OnMarket} operations. Supply is not included; it is on the timeline.
     */
    default void forEachSetupOperation(Consumer<Operation> action) {
        SetupOperations.emit(this, action);
    }

    /** Returns the default start of the market clock: the time of the first supply publication. */
    default long getStartMillis() {
        return getTimedOperations().stream()
                .filter(entry -> entry.operation() instanceof Operation.PublishSupply)
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("supply.csv has no rows"))
                .timeMillis();
    }

    /** Returns the end of the last slot that has supply. */
    default long getEndMillis() {
        long endMillis = getStartMillis();
        for (TimedOperation entry : getTimedOperations()) {
            if (entry.operation() instanceof Operation.PublishSupply publication) {
                for (SlotSupply slot : publication.slots()) {
                    endMillis = Math.max(
                            endMillis, slot.startMillis() + getParameters().getSlotMillis());
                }
            }
        }
        return endMillis;
    }
}
