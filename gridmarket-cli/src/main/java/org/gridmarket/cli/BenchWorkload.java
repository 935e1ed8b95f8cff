package org.gridmarket.cli;

import java.util.List;
import java.util.Objects;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.simulation.bench.ClientSettings;
import org.gridmarket.simulation.bench.Disturbances;
import org.gridmarket.simulation.bench.LoadProfile;
import org.gridmarket.simulation.bench.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that describe the load, the disturbances and the clients. */
final class BenchWorkload {
    /** What the extra commands of a herd are. */
    enum HerdKind {
        PRICE,
        RATE
    }

    @Option(
            names = "--rate",
            paramLabel = "R",
            split = ",",
            description =
                    "Commands per second, over all load machines. Several rates divide the measured period into steps.")
    private List<Integer> rates = List.of(10_000);

    @Option(
            names = "--warm-up-rate",
            paramLabel = "R",
            description = "The rate of the warm-up. By default it is the first --rate.")
    private @Nullable Integer warmUpRate;

    @Option(names = "--duration-seconds", paramLabel = "S", description = "The length of the measured period.")
    private int durationSeconds = 30;

    @Option(
            names = "--warm-up-seconds",
            paramLabel = "S",
            description = "The load before the measured period. It is reported separately.")
    private int warmUpSeconds = 30;

    @Option(names = "--herd-seconds", paramLabel = "S", description = "The length of a herd; 0 for none.")
    private int herdSeconds;

    @Option(names = "--herd-factor", paramLabel = "N", description = "The multiple of the rate during the herd.")
    private int herdFactor = 10;

    @Option(
            names = "--herd-start-seconds",
            paramLabel = "S",
            description = "The herd's offset in the measured period. By default it is centred.")
    private @Nullable Integer herdStartSeconds;

    @Option(
            names = "--herd-kind",
            paramLabel = "KIND",
            description = "price: a price rise makes the devices move their windows. rate: more of the usual commands.")
    private HerdKind herdKind = HerdKind.PRICE;

    @Option(
            names = "--slot-boundary-seconds",
            paramLabel = "S",
            description =
                    "The offset of a slot boundary in the measured period. By default, the middle of a price herd.")
    private @Nullable Integer slotBoundarySeconds;

    @Option(
            names = "--wind-drop-seconds",
            paramLabel = "S",
            description = "The offset at which four fifths of the wind are lost.")
    private @Nullable Integer windDropSeconds;

    @Option(
            names = "--storm-start-seconds",
            paramLabel = "S",
            description = "The offset of a 10 s storm that derates a tenth of the feeders and substations.")
    private @Nullable Integer stormStartSeconds;

    @Option(names = "--measurements", description = "Report every node's flow every 10 s, with an error of up to 3%%.")
    private boolean measuresFlows;

    @Option(
            names = "--quote-clients",
            paramLabel = "N",
            description = "How many of the clients follow every feeder's quotes.")
    private int quoteClientCount = ClientSettings.DEFAULTS.quoteClientCount();

    @Option(names = "--timeout-seconds", paramLabel = "S", description = "How long a client retries a command.")
    private int timeoutSeconds = ClientSettings.DEFAULTS.timeoutSeconds();

    @Option(
            names = "--max-pending-commands",
            paramLabel = "N",
            description = "Each client's limit on unanswered commands.")
    private int maxPendingCommands = ClientSettings.DEFAULTS.maxPendingCommands();

    Workload createWorkload() {
        if (rates.isEmpty()) {
            throw new InvalidInputException("--rate needs at least one number");
        }
        LoadProfile profile = new LoadProfile(
                Objects.requireNonNullElse(warmUpRate, rates.get(0)),
                rates,
                warmUpSeconds,
                durationSeconds,
                herdFactor,
                Objects.requireNonNullElse(herdStartSeconds, (durationSeconds - herdSeconds) / 2),
                herdSeconds);
        boolean priceHerd = herdSeconds > 0 && herdKind == HerdKind.PRICE;
        int defaultBoundarySeconds = priceHerd ? profile.herdStartSeconds() + herdSeconds / 2 : Disturbances.NONE;
        Disturbances disturbances = new Disturbances(
                priceHerd,
                Objects.requireNonNullElse(slotBoundarySeconds, defaultBoundarySeconds),
                Objects.requireNonNullElse(windDropSeconds, Disturbances.NONE),
                Objects.requireNonNullElse(stormStartSeconds, Disturbances.NONE),
                measuresFlows);
        return new Workload(
                profile, disturbances, new ClientSettings(quoteClientCount, timeoutSeconds, maxPendingCommands));
    }
}
