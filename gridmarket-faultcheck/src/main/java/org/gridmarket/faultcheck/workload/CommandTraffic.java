package org.gridmarket.faultcheck.workload;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.view.Quote;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;

/** Sends skewed, open-loop commands, mixed with repeats, conflicting payloads, gaps and orders on named quotes. */
final class CommandTraffic {
    /** About three seconds of quotes, so that some named ones have expired. */
    private static final int RETAINED_QUOTE_COUNT = 12;

    /** Of this many commands of the aggregator, one takes the gateway stream, three take a relay, and the others go directly. */
    private static final int PATH_COUNT = 8;

    private static final long GAP_LENGTH = 1_000_000_000;

    private final TradingClients clients;
    private final GatewayStream gatewayStream;
    private final Recorder recorder;
    private final Random random;
    private final Set<ExtraWorkload> extraWorkloads;
    private final List<DeviceScript> scripts = new CopyOnWriteArrayList<>();
    private final Map<String, List<Long>> quoteVersionsByFeederId = new ConcurrentHashMap<>();
    private final long intervalNanos;
    private long nextSendNanos = System.nanoTime();

    CommandTraffic(
            TradingClients clients,
            GatewayStream gatewayStream,
            Recorder recorder,
            List<Device> devices,
            WorkloadOptions options,
            Random random) {
        this.clients = clients;
        this.gatewayStream = gatewayStream;
        this.recorder = recorder;
        this.random = random;
        extraWorkloads = options.extraWorkloads();
        devices.forEach(this::addDevice);
        Collections.shuffle(scripts, random);
        intervalNanos = TimeUnit.SECONDS.toNanos(1) / options.commandsPerSecond();
    }

    void addDevice(Device device) {
        scripts.add(new DeviceScript(device, extraWorkloads));
    }

    void handleQuote(Quote quote) {
        recorder.addObservation(new Observation.QuoteReceived(quote, System.nanoTime()));
        quoteVersionsByFeederId.merge(
                quote.marketId(),
                List.of(quote.version()),
                (older, newest) -> Stream.concat(newest.stream(), older.stream())
                        .limit(RETAINED_QUOTE_COUNT)
                        .toList());
    }

    void sendDueCommands(long marketMillis) {
        for (long nowNanos = System.nanoTime(); nextSendNanos - nowNanos <= 0; nextSendNanos += intervalNanos) {
            DeviceScript script = scripts.get((int) (Math.pow(random.nextDouble(), 2) * scripts.size()));
            Command decided = script.drawDecidedCommand(random);
            if (decided != null && random.nextInt(20) == 0) {
                sendVariant(script, decided);
            } else if (script.canSend()) {
                sendCommand(
                        script,
                        Observation.Intent.NEW,
                        script.drawCommand(marketMillis, drawQuoteVersion(script), random));
            }
        }
    }

    private long drawQuoteVersion(DeviceScript script) {
        List<Long> versions = quoteVersionsByFeederId.get(script.getFeederId());
        if (versions == null || random.nextInt(4) > 0) {
            return Command.NO_QUOTE;
        }
        return versions.get(random.nextBoolean() ? 0 : random.nextInt(versions.size()));
    }

    private void sendVariant(DeviceScript script, Command decided) {
        CommandRequest other = CommandRequest.cancel(decided.deviceId(), "other");
        switch (random.nextInt(5)) {
            case 0 -> sendCommand(script, Observation.Intent.CONFLICT, other.toCommand(decided.sequence()));
            case 1 -> sendCommand(script, Observation.Intent.GAP, other.toCommand(decided.sequence() + GAP_LENGTH));
            default -> sendCommand(script, Observation.Intent.REPEAT, decided);
        }
    }

    private void sendCommand(DeviceScript script, Observation.Intent intent, Command command) {
        Observation.CommandSent request =
                new Observation.CommandSent(intent, script.getFeederId(), command, nextSendNanos);
        recorder.addObservation(request);
        // One client keeps a device's new commands in order. A repeat may take any path.
        int pathIndex = Math.floorMod(
                intent == Observation.Intent.NEW ? command.deviceId().hashCode() : random.nextInt(), PATH_COUNT);
        Consumer<CommandResult> callback = result -> {
            recorder.addObservation(new Observation.CommandAnswered(request, result, System.nanoTime()));
            if (intent == Observation.Intent.NEW) {
                script.handleResult(command, result);
            }
        };
        if (pathIndex == 0 && TradingClients.isAggregatorDevice(command.deviceId())) {
            gatewayStream.sendCommand(command, script.getFeederId(), callback);
        } else {
            clients.selectClient(command.deviceId(), pathIndex % 2 == 0).send(command, script.getFeederId(), callback);
        }
    }
}
