package org.gridmarket.server.relay;

import com.google.protobuf.ByteString;
import java.util.function.BooleanSupplier;
import org.gridmarket.protocol.BatchSchedule;
import org.gridmarket.protocol.v1.RelayFrame;
import org.gridmarket.server.grpc.TradeChannel;
import org.gridmarket.server.grpc.TradeStream;
import org.jspecify.annotations.Nullable;

/** What a relay needs from its node. No method may block. */
public interface RelayHost {
    /** Returns the node that leads the shard, or null if this node's replica knows none. */
    @Nullable
    String findLeaderId(int shardId);

    BatchSchedule getRounds();

    /** Reports that a relay has delivered its requests of the coming round, and that another's are due. */
    void holdRound();

    /** Reports that every relay has delivered its requests of the coming round. */
    void releaseRound();

    /** Sends a frame, perhaps to this node. It may be lost. */
    void sendFrame(String nodeId, RelayFrame frame);

    /** Returns a check of whether this node accepts the token at the time of each call. One thread at a time may use it. */
    BooleanSupplier createTokenCheck(ByteString secretHash);

    /** Returns null unless this node accepts the token now. */
    @Nullable
    TradeStream openStream(ByteString secretHash, TradeChannel channel);
}
