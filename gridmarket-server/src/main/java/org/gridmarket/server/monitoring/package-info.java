/** The node's readiness check and Prometheus metrics. */
package org.gridmarket.server.monitoring;
