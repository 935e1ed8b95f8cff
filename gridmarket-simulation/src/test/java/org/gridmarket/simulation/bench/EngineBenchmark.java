package org.gridmarket.simulation.bench;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.scenario.TimedOperation;

/** Measures the thread CPU time of one {@link MarketShard} on the benchmark's workload, with no log or network. */
public final class EngineBenchmark {
    private static final int ENTRY_MILLIS = 10;
    private static final int FILL_SECONDS = 10;
    private static final int REPRICING_COUNT = 20;

    private final CountingOutput output = new CountingOutput();
    private final MarketShard shard = new MarketShard(output);
    private long elapsedMillis;

    private EngineBenchmark() {}

    /** Takes the device count, the seed, and any number of phases as {@code COMMANDS_PER_SECOND:SECONDS} or {@code reprice}. */
    public static void main(String[] arguments) {
        BenchScenario scenario = new BenchScenario(Integer.parseInt(arguments[0]), 1, Long.parseLong(arguments[1]));
        new EngineBenchmark().run(scenario, List.of(arguments).subList(2, arguments.length));
    }

    private void run(BenchScenario scenario, List<String> phases) {
        CommandMix mix = new CommandMix(
                scenario.getNetwork().getNodes().stream()
                        .flatMap(node -> scenario.listProfiles(node.id()).stream())
                        .toList(),
                scenario.getSeed());
        long emptyHeapBytes = measureHeapBytes();
        shard.advanceClock(1, BenchScenario.START_MILLIS, 0);
        scenario.forEachSetupOperation(shard::apply);
        scenario.getTimedOperations().forEach(entry -> shard.apply(entry.operation()));
        runPhase(scenario.getDeviceCount() / FILL_SECONDS, FILL_SECONDS, mix::placeMainOrder);
        System.out.println((measureHeapBytes() - emptyHeapBytes) / scenario.getDeviceCount() + " bytes per device");
        for (String phase : phases) {
            if (phase.equals("reprice")) {
                runRepricing(scenario);
                continue;
            }
            String[] fields = phase.split(":", -1);

            runPhase(Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), mix::drawCommand);
        }
    }

    private void runPhase(int commandsPerSecond, int seconds, Supplier<CommandMix.RoutedCommand> source) {
        long tickNanos = 0;
        long maxTickNanos = 0;
        long commandNanos = 0;
        output.eventCount = 0;

        for (int entry = 0; entry < seconds * 1000 / ENTRY_MILLIS; entry++) {
            List<Command> commands = Stream.generate(source)
                    .limit((long) commandsPerSecond * ENTRY_MILLIS / 1000)
                    .map(routed -> copyCommand(routed.command()))
                    .toList();
            long startNanos = getCpuNanos();
            shard.advanceClock(1, BenchScenario.START_MILLIS + elapsedMillis, elapsedMillis);
            if (elapsedMillis % MarketShard.TICK_MILLIS == 0) {
                shard.tick();
            } else if (commandsPerSecond > 0) {
                shard.advancePriceRound();
            }
            long tickEndNanos = getCpuNanos();
            for (int start = 0; start < commands.size(); start += MarketShard.PREFETCH_WINDOW_SIZE) {
                List<Command> window =
                        commands.subList(start, Math.min(commands.size(), start + MarketShard.PREFETCH_WINDOW_SIZE));
                shard.prefetch(window);
                window.forEach(shard::execute);
            }
            commandNanos += getCpuNanos() - tickEndNanos;
            tickNanos += tickEndNanos - startNanos;
            maxTickNanos = Math.max(maxTickNanos, tickEndNanos - startNanos);
            elapsedMillis += ENTRY_MILLIS;
        }
        System.out.printf(
                "%4d s, %6d/s: command %5.2f us, ticks %5.1f%% of a core, longest %6.1f ms, %d events/s, net import %d kWh%n",
                elapsedMillis / 1000,
                commandsPerSecond,
                commandsPerSecond == 0 ? 0 : commandNanos / 1e3 / commandsPerSecond / seconds,
                tickNanos / 1e7 / seconds,
                maxTickNanos / 1e6,
                output.eventCount / seconds,
                output.netImportWh / 1000);
    }

    /** Times the ticks that carry a new price for every open slot to every market. */
    private void runRepricing(BenchScenario scenario) {
        long[] tickMillis = new long[REPRICING_COUNT];
        for (int round = 0; round < REPRICING_COUNT; round++) {
            for (TimedOperation entry : scenario.getTimedOperations()) {
                shard.apply(raisePrices((Operation.PublishSupply) entry.operation(), round + 1));
            }
            long startNanos = getCpuNanos();
            shard.advanceClock(1, BenchScenario.START_MILLIS + elapsedMillis, elapsedMillis);
            shard.tick();
            tickMillis[round] = (getCpuNanos() - startNanos) / 1_000_000;
            elapsedMillis += MarketShard.TICK_MILLIS;
        }
        List<String> marketIds = shard.getQueries().listMarketIds();
        System.out.printf(
                "repricing %d slots of %d markets: %s ms%n",
                shard.getQueries().findQuote(marketIds.get(0)).slots().size(),
                marketIds.size(),
                Arrays.toString(tickMillis));
    }

    private static Operation raisePrices(Operation.PublishSupply supply, int increase) {
        return new Operation.PublishSupply(
                supply.marketId(),
                supply.slots().stream()
                        .map(slot -> new SlotSupply(
                                slot.startMillis(),
                                slot.tranches().stream()
                                        .map(tranche ->
                                                new Tranche(tranche.price() + increase, tranche.quantityWatts()))
                                        .toList()))
                        .toList());
    }

    /** A decoded command is in the cache, and the generator's own device id is not. */
    private static Command copyCommand(Command command) {
        return new Command(
                String.valueOf(command.deviceId().toCharArray()),
                command.sequence(),
                command.action(),
                command.orderId(),
                command.terms(),
                command.quoteVersion());
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
