package org.gridmarket.server.relay;

import com.google.protobuf.ByteString;
import org.gridmarket.protocol.Rounds;
import org.gridmarket.protocol.v1.RelayFrame;
import org.gridmarket.server.grpc.TradeChannel;
import org.gridmarket.server.grpc.TradeStream;
import org.jspecify.annotations.Nullable;

/** What a relay needs from its node. No method may block. */
public interface RelayHost {
    /** Returns the node that leads the shard, or null if this node's replica knows none. */
    @Nullable
    String findLeaderId(int shardId);

    Rounds getRounds();

    /** Reports that every relay has delivered its requests of the coming round. */
    void startRoundEarly();

    /** Sends a frame, perhaps to this node. It may be lost. */
    void sendFrame(String nodeId, RelayFrame frame);

    /** Returns whether this node accepts the token now. */
    boolean isValidToken(ByteString secretHash);

    /** Returns null unless this node accepts the token now. */
    @Nullable
    TradeStream openStream(ByteString secretHash, TradeChannel channel);
}
