package org.gridmarket.faultcheck.injection;

import java.util.List;
import java.util.Random;

/**
 * The nodes that one fault may affect: a cell, or all nodes.
 *
 * @param nodeIds starts with the leader of one shard and its two followers
 */
record Target(FaultCluster cluster, ClusterObserver observer, List<String> nodeIds, Random random) {
    NodeProcess getLeader() {
        return getNode(0);
    }

    NodeProcess getNode(int index) {
        return cluster.getNode(nodeIds.get(index));
    }

    List<NodeProcess> listNodes() {
        return nodeIds.stream().map(cluster::getNode).toList();
    }

    List<String> listOtherIds(NodeProcess node) {
        return nodeIds.stream().filter(id -> !id.equals(node.getId())).toList();
    }

    void isolateNode(NodeProcess node) {
        cluster.getNetwork().blockBothWays(List.of(node.getId()), listOtherIds(node));
    }

    void healNetwork() {
        cluster.getNetwork().healLinks(nodeIds);
    }

    /** Demands progress while the fault is still in effect. */
    void awaitDecisions() throws InterruptedException {
        observer.awaitDecisions(nodeIds);
    }

    void sleepBetween(long minMillis, long maxMillis) throws InterruptedException {
        Thread.sleep(random.nextLong(minMillis, maxMillis));
    }

    void writeNote(String text) {
        observer.recorder().writeLine("Fault detail: " + text);
    }
}
