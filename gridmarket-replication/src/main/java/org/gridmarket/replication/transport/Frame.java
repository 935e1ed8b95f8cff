package org.gridmarket.replication.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;

/** The unit on the wire: a 32-bit length, the kind, the channel type, a 64-bit request id and the payload. */
record Frame(Kind kind, ChannelType channelType, long requestId, ByteString payload) {
    static final int HEADER_BYTES = Integer.BYTES + 2 + Long.BYTES;

    private static final Kind[] KINDS = Kind.values();
    private static final ChannelType[] CHANNEL_TYPES = ChannelType.values();

    /** The ordinal is the wire code. */
    enum Kind {
        HANDSHAKE,
        HANDSHAKE_REJECTION,
        PING,
        MESSAGE,
        REQUEST,
        RESPONSE,
        ERROR
    }

    /** Creates a frame about the connection itself, whose channel type and request id are ignored. */
    static Frame createConnectionFrame(Kind kind, String text) {
        return new Frame(kind, ChannelType.CONTROL, 0, ByteString.copyFromUtf8(text));
    }

    /** Decodes a frame whose length prefix was removed. */
    static Frame decode(ByteBuf buffer) throws IOException {
        int kind = buffer.readUnsignedByte();
        int channelType = buffer.readUnsignedByte();
        if (kind >= KINDS.length || channelType >= CHANNEL_TYPES.length) {
            throw new IOException("unknown frame: kind=" + kind + ", channelType=" + channelType);
        }
        long requestId = buffer.readLong();
        ByteString payload = UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(buffer));
        return new Frame(KINDS[kind], CHANNEL_TYPES[channelType], requestId, payload);
    }

    int getSizeBytes() {
        return HEADER_BYTES + payload.size();
    }

    void encode(ByteBuf buffer) {
        buffer.writeInt(getSizeBytes() - Integer.BYTES)
                .writeByte(kind.ordinal())
                .writeByte(channelType.ordinal())
                .writeLong(requestId);
        payload.asReadOnlyByteBufferList().forEach(buffer::writeBytes);
    }
}
