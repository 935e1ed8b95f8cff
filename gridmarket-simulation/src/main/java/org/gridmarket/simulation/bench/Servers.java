package org.gridmarket.simulation.bench;

/**
 * The cluster under test.
 *
 * @param pinned whether the benchmark pinned the nodes to cores that it did not use itself
 */
public record Servers(int nodes, int coresPerNode, boolean pinned, boolean tls) {}
