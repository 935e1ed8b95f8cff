package org.gridmarket.server.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import org.gridmarket.gateway.api.NodeMonitor;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLoad;
import org.gridmarket.shard.ShardReplica;

/**
 * Exposes the replicas' own counters to Prometheus. Each scrape fills a new registry, so the order path does no work for
 * metrics, and a replica that has left the node leaves no series behind.
 */
public final class NodeMetrics implements NodeMonitor {
    private final PrometheusMeterRegistry trafficRegistry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final ShardHost host;

    public NodeMetrics(ShardHost host) {
        this.host = host;
    }

    /** Returns the registry of the meters that accumulate between scrapes. */
    public MeterRegistry getTrafficRegistry() {
        return trafficRegistry;
    }

    @Override
    public List<String> listReadinessProblems() {
        return host.listReplicas().stream()
                .filter(replica ->
                        replica.isPaused() || !isReady(replica.getLog().getStatus()))
                .map(replica -> "the replica of shard " + replica.getShardId()
                        + (replica.isPaused() ? " is paused" : " is not ready"))
                .toList();
    }

    private static boolean isReady(ReplicaStatus status) {
        return status.state() == ReplicaStatus.State.LEADER
                || (status.state() == ReplicaStatus.State.FOLLOWER && status.leaderId() != null);
    }

    @Override
    public String scrapeMetrics() {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        List.of(new JvmMemoryMetrics(), new ProcessorMetrics(), new UptimeMetrics(), new FileDescriptorMetrics())
                .forEach(binder -> binder.bindTo(registry));
        for (ShardReplica replica : host.listReplicas()) {
            ReplicaMeters meters =
                    new ReplicaMeters(registry, Tags.of("shard", Integer.toString(replica.getShardId())));
            meters.addLoad(replica.getLoad());
            meters.addStatus(replica.getLog().getStatus());
        }
        return registry.scrape() + trafficRegistry.scrape();
    }

    private record ReplicaMeters(MeterRegistry registry, Tags tags) {
        private static final String PREFIX = "gridmarket.shard.";

        void addLoad(ShardLoad load) {
            addCounter("entries", "Log entries applied", load.entryCount());
            addCounter("commands", "Commands applied", load.commandCount());
            addCounter("apply.seconds", "Time spent applying entries", (double) load.applyNanos() / 1e9);
            addCounter("overload.refusals", "Commands refused with a retry-after", load.refusedCommandCount());
            addGauge("queued.commands", "Commands that wait for a log entry", load.queuedCommandCount());
            addGauge(
                    "history.bytes", "Bytes appended to the event history, expired ones included", load.historyBytes());
        }

        void addStatus(ReplicaStatus status) {
            addGauge("leader", "1 if the replica leads", status.state() == ReplicaStatus.State.LEADER ? 1 : 0);
            addGauge("ready", "1 if the replica has caught up and knows a leader", isReady(status) ? 1 : 0);
            addGauge("term", "Raft term", status.term());
            addGauge("last.log.index", "Index of the last stored entry", status.lastLogIndex());
            addGauge("applied.index", "Index of the last applied entry", status.appliedIndex());
            addGauge("snapshot.index", "Index of the last snapshot", status.snapshotIndex());
            addGauge(
                    "unresponsive.peers",
                    "Replicas that do not respond",
                    status.unresponsiveMembers().size());
        }

        private void addCounter(String name, String description, Number value) {
            Counter.builder(PREFIX + name)
                    .description(description)
                    .tags(tags)
                    .register(registry)
                    .increment(value.doubleValue());
        }

        private void addGauge(String name, String description, Number value) {
            Gauge.builder(PREFIX + name, () -> value)
                    .description(description)
                    .tags(tags)
                    .register(registry);
        }
    }
}
