package org.gridmarket.control.rebalancing;

import java.util.List;

/**
 * The measured load of one machine, which is a set of cores on a host. Several nodes can share it.
 *
 * @param replicaShardIds the shard of each replica that runs there
 * @param utilization the busy share of its cores, from 0 to 1
 */
public record MachineLoad(List<Integer> replicaShardIds, double utilization) {}
