package org.gridmarket.server.launcher;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.control.ControlStateFile;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.server.node.NodeBundle;

/** Moves the stopped cluster of a fixture to free ports. Its control log holds no member, so the logs stay as they were written. */
final class FixturePorts {
    private FixturePorts() {}

    static void assignFreePorts(Path clusterDirectory) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(clusterDirectory);
        List<NodeBundle> bundles = directory.readBundles();
        int offset = LoopbackPorts.findFreeRange(bundles.size() * ClusterSpecification.PORTS_PER_NODE)
                - bundles.get(0).getMember().getHttpPort();
        for (NodeBundle bundle : bundles) {
            new NodeBundle(bundle.directory(), bundle.settings(), shiftPorts(bundle.initialState(), offset))
                    .writeFiles();
            Path stateFile = bundle.getDataDirectory().resolve("control/state.bin");
            ControlStateFile.writeState(stateFile, shiftPorts(ControlStateFile.readState(stateFile), offset));
        }
        List<ClusterFile.Node> nodes = directory.readBundles().stream()
                .map(bundle -> ClusterDirectory.describeNode(bundle.getMember(), false, null, List.of()))
                .toList();
        String token = ClusterFile.read(directory.getClusterFilePath()).operatorToken();
        directory.writeClusterFile(new ClusterFile(token, null, nodes));
    }

    private static ControlState shiftPorts(ControlState state, int offset) {
        ControlState.Builder shifted = state.toBuilder();
        for (Member.Builder member : shifted.getMembersBuilderList()) {
            member.setHttpPort(member.getHttpPort() + offset)
                    .setGrpcPort(member.getGrpcPort() + offset)
                    .setPeerPort(member.getPeerPort() + offset);
        }
        return shifted.build();
    }
}
