/**
 * The open-loop peak benchmark. {@link org.gridmarket.simulation.bench.BenchScenario} defines the grid, {@link
 * org.gridmarket.simulation.bench.Benchmark} drives a cluster and checks every answer, and {@link
 * org.gridmarket.simulation.bench.BenchReport} turns the measurements of one or more load machines into figures.
 */
package org.gridmarket.simulation.bench;
