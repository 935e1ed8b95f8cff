package org.gridmarket.shard.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.scenario.result.FillSink;
import org.gridmarket.scenario.result.FillsWriter;
import org.gridmarket.scenario.result.FinalityFile;
import org.gridmarket.scenario.result.SettlementWriter;
import org.gridmarket.shard.EntryOutcome;
import org.gridmarket.shard.ShardDirectory;
import org.gridmarket.shard.ShardView;

/** Recomputes fills.csv and settlement.csv from a stopped cluster's logs. */
public final class Replay {
    private Replay() {}

    /**
     * The size of a replay.
     *
     * @param recomputedFromMillis 0 if all logs are whole; otherwise the market time before which some rows were copied
     *     from the event history, because their log entries have passed the retention
     * @param expiredBeforeMillis 0 if fills.csv is whole; otherwise the market time before which it lacks expired events
     * @param unreplicatedEntryCount the final entries that are on no majority of disks, and may not have been acknowledged
     * @param incompleteMarketIds the markets of which a forced recovery has lost log entries. Their rows come from the events that moved with them
     * @param settlementGaps a description for each shard whose part of settlement.csv is incomplete
     */
    public record Summary(
            int shardCount,
            long commandCount,
            long fillCount,
            long recomputedFromMillis,
            long expiredBeforeMillis,
            long unreplicatedEntryCount,
            List<String> incompleteMarketIds,
            List<String> settlementGaps) {}

    /** Returns the replica directories below {@code dataDirectory}, by shard id. */
    public static Map<Integer, List<ShardDirectory>> findReplicas(Path dataDirectory) {
        return StoredShard.findAll(dataDirectory).stream()
                .collect(Collectors.toMap(StoredShard::shardId, StoredShard::replicas));
    }

    public static Summary writeResults(Path dataDirectory, Path outputDirectory) {
        List<StoredShard> shards = StoredShard.findAll(dataDirectory);
        int threadCount = Runtime.getRuntime().availableProcessors();
        try (FillsWriter fills = new FillsWriter(outputDirectory)) {
            ThreadLocal<FillSink> sinks = ThreadLocal.withInitial(fills::createSink);
            List<ShardResult> results;
            try (var tasks = new ShardTasks<>(shards, threadCount, shard -> replayShard(shard, sinks.get()))) {
                results = tasks.awaitResults();
            }
            Set<String> incompleteMarketIds = results.stream()
                    .flatMap(result -> result.incompleteMarketIds.stream())
                    .collect(Collectors.toCollection(TreeSet::new));
            addLostEvents(shards, incompleteMarketIds, sinks.get());
            SettlementWriter.write(
                    outputDirectory,
                    Iterables.concat(results.stream().map(result -> result.rows).toList()));
            FinalityFile.writeFinalBefore(
                    outputDirectory,
                    results.stream()
                            .flatMap(result -> result.finalBeforeMillisOfRoots.stream())
                            .min(Long::compare)
                            .orElse(0L));
            return new Summary(
                    shards.size(),
                    results.stream().mapToLong(result -> result.commandCount).sum(),
                    fills.finish(),
                    results.stream()
                            .mapToLong(result -> result.startMillis)
                            .max()
                            .orElse(0),
                    results.stream()
                            .mapToLong(result -> result.expiredBeforeMillis)
                            .max()
                            .orElse(0),
                    results.stream()
                            .mapToLong(result -> result.unreplicatedEntryCount)
                            .sum(),
                    List.copyOf(incompleteMarketIds),
                    results.stream()
                            .flatMap(result -> result.settlementGap.stream())
                            .toList());
        }
    }

    private static void addLostEvents(List<StoredShard> shards, Set<String> marketIds, FillSink sink) {
        try {
            LostEventFinder.findEvents(shards, marketIds).forEach(sink::addEvent);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static ShardResult replayShard(StoredShard shard, FillSink sink) throws IOException {
        ShardResult result = new ShardResult(sink);
        ShardView finalView = shard.replay(result);
        if (!HistoryPrefix.listHistories(shard, finalView.historyPosition() + 1).isEmpty()) {
            throw new IOException("log entries are missing: the logs end at history position "
                    + finalView.historyPosition() + ", but a replica has later events");
        }
        result.rows.addAll(finalView.listOpenSettlement(0, Long.MAX_VALUE));
        result.finalBeforeMillisOfRoots = finalView.queries().listOpenNodes().stream()
                .filter(node -> node.parentId() == null)
                .map(root -> requireNonNull(finalView.queries().findMarket(root.id()))
                        .finalBeforeMillis())
                .toList();
        result.incompleteMarketIds = finalView.handoff().listIncompleteMarketIds();
        result.settlementGap = finalView.handoff().getSettlementGaps().describeGap(0, Long.MAX_VALUE);
        return result;
    }

    private static final class ShardResult implements StoredShard.Visitor {
        private final FillSink sink;
        private final List<SettlementRow> rows = new ArrayList<>();
        private List<String> incompleteMarketIds = List.of();
        private List<Long> finalBeforeMillisOfRoots = List.of();
        private Optional<String> settlementGap = Optional.empty();
        private long commandCount;
        private long startMillis;
        private long expiredBeforeMillis;
        private long unreplicatedEntryCount;

        ShardResult(FillSink sink) {
            this.sink = sink;
        }

        @Override
        public void onStart(long index, ShardView view, HistoryPrefix prefix) throws IOException {
            startMillis = view.queries().getMarketMillis();
            expiredBeforeMillis = prefix.readExpiredBeforeMillis();
            prefix.read(this);
        }

        @Override
        public void onUnreplicatedEntries(long entryCount) {
            unreplicatedEntryCount = entryCount;
        }

        @Override
        public void onEvent(DeviceEvent event) {
            sink.addEvent(event);
        }

        @Override
        public void onSettled(SettlementRow row) {
            rows.add(row);
        }

        @Override
        public void onEntry(long index, LogEntry entry, EntryOutcome outcome, ShardView view) {
            commandCount += outcome.getCommandCount();
        }
    }
}
