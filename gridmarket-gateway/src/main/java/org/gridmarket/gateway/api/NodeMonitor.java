package org.gridmarket.gateway.api;

import java.util.List;

/** What the process that hosts the gateway reports about itself. */
public interface NodeMonitor {
    /** Returns the reasons why the process should get no traffic. */
    List<String> listReadinessProblems();

    /** Returns the metrics in Prometheus's text format, version 0.0.4. */
    String scrapeMetrics();
}
