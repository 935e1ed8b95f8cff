package org.gridmarket.simulation.report;

import org.gridmarket.simulation.statistics.RunStatistics;
import org.gridmarket.simulation.statistics.Summary;

/** One simulated allocation rule, with its label and its class in the style sheet. */
record Allocation(String label, String styleClass, RunStatistics statistics, Summary summary) {}
