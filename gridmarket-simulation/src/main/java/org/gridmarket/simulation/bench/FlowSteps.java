package org.gridmarket.simulation.bench;

import java.util.Map;

/** Part of the flexible import through a node, as the change in watts at each instant. */
record FlowSteps(String nodeId, Map<Long, Long> wattsByInstant) {}
