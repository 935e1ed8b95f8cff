package org.gridmarket.server.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;

/** Adds current values, with a common name prefix and labels, to the registry of one scrape. */
record Samples(MeterRegistry registry, String prefix, Tags tags) {
    static Samples ofShard(MeterRegistry registry, int shardId) {
        return new Samples(registry, "gridmarket.shard.", Tags.of("shard", Integer.toString(shardId)));
    }

    static Samples of(MeterRegistry registry, String... labelsAndValues) {
        return new Samples(registry, "gridmarket.", Tags.of(labelsAndValues));
    }

    void addCounter(String name, String description, Number value) {
        Counter.builder(prefix + name)
                .description(description)
                .tags(tags)
                .register(registry)
                .increment(value.doubleValue());
    }

    void addGauge(String name, String description, Number value) {
        Gauge.builder(prefix + name, () -> value)
                .description(description)
                .tags(tags)
                .register(registry);
    }

    void addFlag(String name, String description, boolean value) {
        addGauge(name, description, value ? 1 : 0);
    }
}
