package org.gridmarket.server.monitoring;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import org.gridmarket.control.ControlPlane;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicaStatus.State;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.shard.DiskSpace;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLoad;
import org.gridmarket.shard.ShardReplica;

/** Samples the node's replicas, that of the control shard included. */
public record ReplicaMetrics(ControlPlane control, ShardHost host) implements MeterBinder {
    static boolean isReady(ReplicaStatus status) {
        return (status.state() == State.LEADER || status.state() == State.FOLLOWER)
                && status.waitingFor().isEmpty();
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        Samples.of(registry)
                .addGauge(
                        "cluster.shards",
                        "Shards of the cluster",
                        control.getView().getState().getShardsCount());
        DiskSpace disk = host.getDiskSpace();
        Samples.of(registry).addGauge("disk.free.bytes", "Free space under the data directory", disk.freeBytes());
        Samples.of(registry).addGauge("disk.size.bytes", "Size of that file system", disk.totalBytes());
        control.getLocalLogs()
                .forEach((shardId, log) -> addStatus(Samples.ofShard(registry, shardId), log.getStatus()));
        for (ShardReplica replica : host.listReplicas()) {
            Samples samples = Samples.ofShard(registry, replica.getShardId());
            samples.addFlag("paused", "1 if an operator has paused the replica", replica.isPaused());
            samples.addFlag(
                    "disk.full",
                    "1 if new orders are refused for lack of disk space",
                    replica.getResources().getDiskState() != DiskState.DISK_OK);
            samples.addGauge(
                    "backlog.seconds",
                    "Estimated CPU time for the stored entries that are not applied",
                    (double) replica.getLog().getBacklog().cpuNanos() / 1e9);
            addLoad(samples, replica.getLoad());
        }
    }

    private static void addLoad(Samples samples, ShardLoad load) {
        samples.addCounter("entries", "Log entries applied", load.entryCount());
        samples.addCounter("commands", "Commands applied", load.commandCount());
        samples.addCounter("apply.seconds", "Time spent applying entries", (double) load.applyNanos() / 1e9);
        samples.addCounter("overload.refusals", "Commands refused with a retry-after", load.refusedCommandCount());
        samples.addGauge("queued.commands", "Commands that wait for a log entry", load.queuedCommandCount());
        samples.addGauge(
                "history.bytes", "Bytes appended to the event history, expired ones included", load.historyBytes());
    }

    private static void addStatus(Samples samples, ReplicaStatus status) {
        int unresponsiveCount = status.unresponsiveMembers().size();
        samples.addFlag("leader", "1 if the replica leads", status.state() == State.LEADER);
        samples.addFlag("ready", "1 if the replica has caught up and knows a leader", isReady(status));
        samples.addFlag(
                "rejoin.blocked",
                "1 if the replica cannot rejoin until a peer answers or an operator overrides",
                status.state() == State.PROBING && unresponsiveCount > 0);
        samples.addGauge("term", "Raft term since the last restore or forced recovery", (int) status.term());
        samples.addGauge(
                "recovery.epoch",
                "Epoch of the last restore or forced recovery",
                RecoveryEpochs.getEpoch(status.term()));
        samples.addGauge("last.log.index", "Index of the last stored entry", status.lastLogIndex());
        samples.addGauge("applied.index", "Index of the last applied entry", status.appliedIndex());
        samples.addGauge("snapshot.index", "Index of the last snapshot", status.snapshotIndex());
        samples.addGauge("unresponsive.peers", "Replicas that do not respond", unresponsiveCount);
    }
}
