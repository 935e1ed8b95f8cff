package org.gridmarket.replication.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.zip.CRC32C;

/** The unit on the wire: a 32-bit length, the kind, the channel type, a 64-bit request id, the payload and a CRC32C. */
record Frame(Kind kind, ChannelType channelType, long requestId, ByteString payload) {
    static final int OVERHEAD_BYTES = Integer.BYTES + 2 + Long.BYTES + Integer.BYTES;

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
        int checksumIndex = buffer.writerIndex() - Integer.BYTES;
        int expectedChecksum = buffer.getInt(checksumIndex);
        if (computeChecksum(buffer.writerIndex(checksumIndex), buffer.readerIndex()) != expectedChecksum) {
            throw new IOException("frame checksum mismatch");
        }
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
        return OVERHEAD_BYTES + payload.size();
    }

    /** Encodes this frame into an empty buffer. */
    void encode(ByteBuf buffer) {
        buffer.writeInt(getSizeBytes() - Integer.BYTES)
                .writeByte(kind.ordinal())
                .writeByte(channelType.ordinal())
                .writeLong(requestId);
        payload.asReadOnlyByteBufferList().forEach(buffer::writeBytes);
        buffer.writeInt(computeChecksum(buffer, Integer.BYTES));
    }

    private static int computeChecksum(ByteBuf buffer, int startIndex) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.nioBuffer(startIndex, buffer.writerIndex() - startIndex));
        return (int) checksum.getValue();
    }
}
