package org.gridmarket.control;

import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.MarketDefinition;

/** Converts between network nodes and the control state's tree. That tree has no limits: each market owns its own. */
public final class MarketDefinitions {
    private MarketDefinitions() {}

    public static MarketDefinition fromNode(NetworkNode node, int deviceCount) {
        return MarketDefinition.newBuilder()
                .setId(node.id())
                .setParentId(node.parentId() == null ? "" : node.parentId())
                .setKind(MarketDefinition.Kind.valueOf(node.kind().name()))
                .setDeviceCount(deviceCount)
                .build();
    }

    /** Returns the tree with all limits zero, or throws {@link InvalidInputException} if it is not a valid network. */
    static Network toNetwork(List<MarketDefinition> markets) {
        return new Network(markets.stream()
                .map(market -> new NetworkNode(
                        market.getId(),
                        market.getParentId().isEmpty() ? null : market.getParentId(),
                        toNodeKind(market),
                        0,
                        0))
                .toList());
    }

    static NodeKind toNodeKind(AddFeederRequest request) {
        return request.getKind() == MarketDefinition.Kind.KIND_UNSPECIFIED
                ? NodeKind.FEEDER
                : toNodeKind(MarketDefinition.newBuilder()
                        .setId(request.getId())
                        .setKindValue(request.getKindValue())
                        .build());
    }

    private static NodeKind toNodeKind(MarketDefinition market) {
        return switch (market.getKind()) {
            case GSP -> NodeKind.GSP;
            case SUBSTATION -> NodeKind.SUBSTATION;
            case FEEDER -> NodeKind.FEEDER;
            case KIND_UNSPECIFIED, UNRECOGNIZED ->
                throw new InvalidInputException(
                        "node '" + market.getId() + "' has the unknown kind " + market.getKindValue());
        };
    }
}
