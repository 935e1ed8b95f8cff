package org.gridmarket.server.monitoring;

import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.gridmarket.gateway.api.NodeMonitor;
import org.gridmarket.shard.ShardHost;

/**
 * The node's readiness and Prometheus metrics.
 *
 * @param trafficRegistry the meters that accumulate between scrapes
 * @param samplers these fill a new registry at each scrape, so a replica that has left the node leaves no series behind
 */
public record NodeMetrics(
        ShardHost host, BooleanSupplier isRemoved, PrometheusMeterRegistry trafficRegistry, List<MeterBinder> samplers)
        implements NodeMonitor {
    @Override
    public List<String> listReadinessProblems() {
        if (isRemoved.getAsBoolean()) {
            return List.of("this node was removed from the cluster");
        }
        return host.listReplicas().stream()
                .filter(replica -> replica.isPaused()
                        || !ReplicaMetrics.isReady(replica.getLog().getStatus()))
                .map(replica -> "the replica of shard " + replica.getShardId()
                        + (replica.isPaused() ? " is paused" : " is not ready"))
                .toList();
    }

    @Override
    public String scrapeMetrics() {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        List.of(new JvmMemoryMetrics(), new ProcessorMetrics(), new UptimeMetrics(), new FileDescriptorMetrics())
                .forEach(binder -> binder.bindTo(registry));
        samplers.forEach(sampler -> sampler.bindTo(registry));
        return registry.scrape() + trafficRegistry.scrape();
    }
}
