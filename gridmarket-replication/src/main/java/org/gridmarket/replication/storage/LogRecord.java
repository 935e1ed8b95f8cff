package org.gridmarket.replication.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import org.gridmarket.replication.proto.GroupMembership;

/** A log entry as stored: the state machine's bytes, or an encoded {@link GroupMembership}. */
public record LogRecord(LogPosition position, boolean isMembership, ByteBuffer payload) {
    public static LogRecord ofMembership(LogPosition position, GroupMembership membership) {
        return new LogRecord(position, true, ByteBuffer.wrap(membership.toByteArray()));
    }

    /** Returns a view of the payload with its own position and limit. */
    @Override
    public ByteBuffer payload() {
        return payload.slice();
    }

    public long getIndex() {
        return position.index();
    }

    public GroupMembership parseMembership() {
        try {
            return GroupMembership.parseFrom(payload());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the record at " + position + " is not a membership", e);
        }
    }
}
