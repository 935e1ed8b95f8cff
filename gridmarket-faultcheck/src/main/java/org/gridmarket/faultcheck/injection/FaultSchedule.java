package org.gridmarket.faultcheck.injection;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.faultcheck.history.Availability;
import org.gridmarket.faultcheck.history.MovePeriods;
import org.gridmarket.faultcheck.history.Promise;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.ShardStatus;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.ClusterMaintenance;

/**
 * Injects one fault at a time into each cell, with the cells side by side. A fault ends when its nodes are healthy and
 * their feeders decide. The seed fixes the order of faults, their shards and their parameters.
 */
public final class FaultSchedule {
    private final FaultCluster cluster;
    private final ClusterObserver observer;
    private final Random random;
    private final MovePeriods moves = new MovePeriods();

    public FaultSchedule(FaultCluster cluster, ClusterObserver observer, long seed) {
        this.cluster = cluster;
        this.observer = observer;
        random = new Random(seed);
    }

    /** Injects {@code faultCount} faults, in repeated random permutations of {@code kinds}, but no lossy recovery. */
    public void injectFaults(List<Fault> kinds, int faultCount, Consumer<FaultResult> listener)
            throws InterruptedException, ExecutionException {
        // A replacement would change the cells, so only the fault that tests it turns it on.
        new ClusterMaintenance(observer.client()).setReplacementDelay(0);
        observer.recorder().addListener(moves);
        observer.awaitWarmUp(cluster.listNodeIds());
        Deque<Fault> faults = drawFaults(
                kinds.stream().filter(kind -> kind != Fault.LOSSY_RECOVERY).toList(), faultCount);
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            while (!faults.isEmpty()) {
                for (Future<?> task : threads.invokeAll(planPhase(faults, listener))) {
                    task.get();
                }
            }
        } finally {
            threads.shutdownNow();
            // A fault that is still running could start a node after the cluster has closed.
            Uninterruptibles.awaitTerminationUninterruptibly(threads);
        }
    }

    /** Injects a lossy recovery into each cell that has a substation. The recorded workload must have ended. */
    public void injectLossyRecoveries(Consumer<FaultResult> listener) throws IOException, InterruptedException {
        for (List<Integer> shardIds : listShuffledCells()) {
            Target target = selectTarget(Fault.LOSSY_RECOVERY, shardIds, random);
            if (!observer.listMarketIds(NodeKind.SUBSTATION, target.nodeIds().subList(0, 1))
                    .isEmpty()) {
                listener.accept(runFault(Fault.LOSSY_RECOVERY, target));
            }
        }
    }

    private Deque<Fault> drawFaults(List<Fault> kinds, int faultCount) {
        if (kinds.isEmpty()) {
            return new ArrayDeque<>();
        }
        List<Fault> faults = new ArrayList<>();
        while (faults.size() < faultCount) {
            faults.addAll(kinds);
            Collections.shuffle(faults.subList(faults.size() - kinds.size(), faults.size()), random);
        }
        return new ArrayDeque<>(faults.subList(0, faultCount));
    }

    /** Takes one cluster-wide fault, or deals the faults up to the next such one to the cells. */
    private List<Callable<Boolean>> planPhase(Deque<Fault> faults, Consumer<FaultResult> listener)
            throws InterruptedException {
        List<List<Integer>> cells = listShuffledCells();
        List<Fault> phase = new ArrayList<>(List.of(faults.remove()));
        while (!phase.get(0).isClusterWide()
                && !faults.isEmpty()
                && !faults.element().isClusterWide()) {
            phase.add(faults.remove());
        }
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (List<Fault> cellFaults : Lists.partition(phase, (phase.size() + cells.size() - 1) / cells.size())) {
            List<Integer> shardIds = cells.get(tasks.size());
            Random seeds = new Random(random.nextLong());
            tasks.add(() -> {
                for (Fault fault : cellFaults) {
                    FaultResult result = runFault(fault, selectTarget(fault, shardIds, new Random(seeds.nextLong())));
                    synchronized (this) {
                        listener.accept(result);
                    }
                }
                return true;
            });
        }
        return tasks;
    }

    /** Returns the shard ids of each cell. */
    private List<List<Integer>> listShuffledCells() throws InterruptedException {
        List<List<Integer>> cells =
                new ArrayList<>(observer.awaitHealthy(cluster.listNodeIds()).getShardsList().stream()
                        .map(ShardStatus::getAssignment)
                        .filter(shard -> shard.getId() != CellLayout.CONTROL_SHARD_ID)
                        .collect(Collectors.groupingBy(
                                shard -> Set.copyOf(shard.getReplicaNodeIdsList()),
                                LinkedHashMap::new,
                                Collectors.mapping(ShardAssignment::getId, Collectors.toList())))
                        .values());
        Collections.shuffle(cells, random);
        return cells;
    }

    private Target selectTarget(Fault fault, List<Integer> shardIds, Random faultRandom) throws InterruptedException {
        int shardId = shardIds.get(faultRandom.nextInt(shardIds.size()));
        ShardStatus shard =
                observer.awaitNoProblems(() -> observer.readShardStatus(shardId), ShardStatus::getProblemsList);
        Set<String> nodeIds = new LinkedHashSet<>(List.of(shard.getLeaderNodeId()));
        nodeIds.addAll(shard.getAssignment().getReplicaNodeIdsList());
        if (fault.isClusterWide()) {
            nodeIds.addAll(cluster.listNodeIds());
        }
        return new Target(cluster, observer, List.copyOf(nodeIds), faultRandom);
    }

    private FaultResult runFault(Fault fault, Target target) throws IOException, InterruptedException {
        try {
            long preparationNanos = System.nanoTime();
            target.awaitDecisions();
            long startNanos = System.nanoTime();
            Availability availability = new Availability();
            observer.recorder().addListener(availability);
            observer.recorder().writeLine("Fault started: " + fault + " " + target.nodeIds());
            fault.injectInto(target);
            for (NodeProcess node : target.listNodes()) {
                observer.awaitServing(node);
            }
            observer.awaitHealthy(target.nodeIds());
            target.awaitDecisions();
            observer.recorder().removeListener(availability);
            observer.recorder().writeLine("Fault ended: " + fault + " " + target.nodeIds());
            observer.findings().addPass(Promise.RECOVERY);

            List<String> feederIds = observer.listMarketIds(NodeKind.FEEDER, target.nodeIds());
            return new FaultResult(
                    fault,
                    target.nodeIds(),
                    Duration.ofNanos(System.nanoTime() - startNanos),
                    availability.getMaxLatency(feederIds),
                    availability.getMaxLatency(moves.listUnmovedMarkets(feederIds, preparationNanos)));
        } catch (ClusterException e) {
            throw new ClusterException(fault + " on " + target.nodeIds() + ": " + e.getMessage());
        } finally {
            for (NodeProcess node : target.listNodes()) {
                node.checkNoDivergence(observer.findings());
            }
        }
    }
}
