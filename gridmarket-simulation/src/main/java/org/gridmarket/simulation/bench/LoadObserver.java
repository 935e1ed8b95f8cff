package org.gridmarket.simulation.bench;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.control.CpuTimes;
import org.gridmarket.protocol.control.GetCpuTimesRequest;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.ReplicaReport;
import org.gridmarket.simulation.fleet.Partition;

/** Samples refusals and CPU use in each second of the load, and the followers' lag after each step. */
final class LoadObserver {
    private static final long NODE_TIMEOUT_SECONDS = 5;

    private final GridClient operator;
    private final List<BenchClient> clients;
    private final LoadProfile profile;
    private final Partition partition;
    private final List<Period> seconds;
    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private final Map<Total, Long> totals = new EnumMap<>(Total.class);

    /** Only the first load machine samples the nodes. */
    private final Set<String> nodeIds;

    /** The readings at the start of the warm-up and at the end of each second. No request delays the next sample. */
    private final List<CompletableFuture<Map<String, CpuTimes>>> nodeReadings = new ArrayList<>();

    private final Map<String, CompletableFuture<CpuTimes>> overdueCallsByNodeId = new ConcurrentHashMap<>();
    private final Map<Integer, CompletableFuture<Long>> followerLagsBySecond = new HashMap<>();
    private final Map<Integer, CompletableFuture<Long>> standbyLagsBySecond = new HashMap<>();
    private Period.CpuUsage generatorReading = new Period.CpuUsage(0, 0);
    private long refusalCount;

    LoadObserver(GridClient operator, List<BenchClient> clients, LoadProfile profile, Partition partition) {
        this.operator = operator;
        this.clients = clients;
        this.profile = profile;
        this.partition = partition;
        seconds = Period.createSeconds(profile);
        nodeIds = partition.number() == 1
                ? Futures.await(operator.getQueries().getRoutingTable()).nodes().keySet()
                : Set.of();
    }

    /** Blocks from the {@link System#nanoTime} {@code startNanos} until the measured period ends. */
    Measurements observeLoad(long startNanos, List<Long> serverPids, Consumer<String> progressListener)
            throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
        takeSample(new Period());
        progressListener.accept("Warming up for " + profile.warmUpSeconds() + " s");
        sampleSeconds(startNanos, 0, profile.warmUpSeconds());
        progressListener.accept("Measuring for " + profile.durationSeconds() + " s");
        ResourceSampler resources = new ResourceSampler(serverPids);
        clients.forEach(client -> client.quoteMonitor.startMeasuring());
        for (int stepIndex = 0; stepIndex < profile.rates().size(); stepIndex++) {
            int endSecond = profile.computeStepStartSecond(stepIndex + 1);
            sampleSeconds(startNanos, profile.computeStepStartSecond(stepIndex), endSecond);
            if (partition.number() == 1) {
                followerLagsBySecond.put(
                        endSecond - 1,
                        FollowerLag.requestMaxEntryCount(operator, replica -> !replica.getHasDeferredEntries()));
                standbyLagsBySecond.put(
                        endSecond - 1,
                        FollowerLag.requestMaxEntryCount(operator, ReplicaReport::getHasDeferredEntries));
            }
        }
        clients.forEach(client -> client.quoteMonitor.addTotals(totals));
        resources.addUsage(totals);
        followerLagsBySecond.forEach((second, lag) -> seconds.get(second).followerLagEntries = Futures.await(lag));
        standbyLagsBySecond.forEach((second, lag) -> seconds.get(second).standbyLagEntries = Futures.await(lag));
        nodeIds.forEach(this::addNodeUsage);
        return new Measurements(seconds, totals, List.of());
    }

    /** Counts the refusals since the end of the measured period in its last second. */
    void addLateRefusals() {
        addRefusals(seconds.get(seconds.size() - 1));
    }

    private void sampleSeconds(long startNanos, int fromSecond, int toSecond) throws InterruptedException {
        for (int second = fromSecond; second < toSecond; second++) {
            TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(second + 1L) - System.nanoTime());
            takeSample(seconds.get(second));
        }
    }

    /** Adds what has changed since the previous sample to {@code period}. */
    private void takeSample(Period period) {
        addRefusals(period);
        Period.CpuUsage previous = generatorReading;
        generatorReading = new Period.CpuUsage(
                ResourceSampler.readOwnCpuMillis(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) * coreCount);
        period.generatorCpu.put(Integer.toString(partition.number()), generatorReading.minus(previous));
        nodeReadings.add(Futures.gather(nodeIds, this::requestCpuTimes));
    }

    private void addRefusals(Period period) {
        long previousCount = refusalCount;
        refusalCount = clients.stream()
                .mapToLong(client -> client.connection.getOverloadRefusalCount())
                .sum();
        period.overloadRefusals += refusalCount - previousCount;
    }

    /** A call to a dead node retries for the client's whole timeout, so a call each second would add up to a flood of connections. */
    private CompletableFuture<CpuTimes> requestCpuTimes(String nodeId) {
        CompletableFuture<CpuTimes> overdueCall = overdueCallsByNodeId.get(nodeId);
        if (overdueCall != null && !overdueCall.isDone()) {
            return CompletableFuture.completedFuture(CpuTimes.getDefaultInstance());
        }
        CompletableFuture<CpuTimes> call = operator.callNode(
                nodeId, RebalancingGrpc.getGetCpuTimesMethod(), GetCpuTimesRequest.getDefaultInstance());
        return call.copy().orTimeout(NODE_TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(failure -> {
            overdueCallsByNodeId.put(nodeId, call);
            return CpuTimes.getDefaultInstance();
        });
    }

    /** A second at either end of which the node did not answer has no figure for it. */
    private void addNodeUsage(String nodeId) {
        List<Period.CpuUsage> readings = nodeReadings.stream()
                .map(reading -> Objects.requireNonNull(reading.join().get(nodeId)))
                .map(times -> new Period.CpuUsage(times.getBusyTicks(), times.getTotalTicks()))
                .toList();
        for (int second = 0; second < seconds.size(); second++) {
            Period.CpuUsage usage = readings.get(second + 1).minus(readings.get(second));
            if (readings.get(second).available() > 0 && usage.available() > 0) {
                seconds.get(second).nodeCpu.put(nodeId, usage);
            }
        }
    }
}
