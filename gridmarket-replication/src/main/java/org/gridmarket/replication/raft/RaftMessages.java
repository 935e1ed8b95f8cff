package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.List;
import org.gridmarket.replication.storage.LogPosition;

/** Encodes the library's protobuf messages as a type byte and the message. No other class is ever deserialized. */
public final class RaftMessages {
    /** A request that the receiving node echoes without involving a replica. */
    public static final ByteString PING = ByteString.EMPTY;

    private static final int GROUP_ID_FIELD_NUMBER = 1;

    /** The list index is the wire code. */
    private static final List<Message> PROTOTYPES = List.of(
            AppendEntriesRequest.getDefaultInstance(),
            AppendEntriesResponse.getDefaultInstance(),
            RequestVoteRequest.getDefaultInstance(),
            RequestVoteResponse.getDefaultInstance(),
            InstallSnapshotRequest.getDefaultInstance(),
            InstallSnapshotResponse.getDefaultInstance(),
            TimeoutNowRequest.getDefaultInstance(),
            TimeoutNowResponse.getDefaultInstance(),
            ReadIndexRequest.getDefaultInstance(),
            ReadIndexResponse.getDefaultInstance(),
            ErrorResponse.getDefaultInstance());

    private RaftMessages() {}

    static ByteString encode(Message message) {
        byte[] type = {(byte) PROTOTYPES.indexOf(message.getDefaultInstanceForType())};
        return ByteString.copyFrom(type).concat(message.toByteString());
    }

    /** Decodes a message whose byte fields share the memory of {@code payload}. */
    public static Message decode(ByteString payload) throws IOException {
        CodedInputStream input = payload.newCodedInput();
        input.enableAliasing(true);
        int type = input.readRawByte();
        if (type < 0 || type >= PROTOTYPES.size()) {
            throw new IOException("unknown Raft message type " + type);
        }
        return PROTOTYPES.get(type).getParserForType().parseFrom(input);
    }

    public static String getGroupId(Message request) {
        return request.getField(request.getDescriptorForType().findFieldByNumber(GROUP_ID_FIELD_NUMBER))
                .toString();
    }

    /**
     * Returns {@code request} without the entries that {@code snapshot} covers. They are committed, so they match the
     * leader's. The library would reject them, and the leader would never reach the later ones.
     */
    static AppendEntriesRequest dropEntriesInSnapshot(AppendEntriesRequest request, LogPosition snapshot) {
        long coveredCount = snapshot.index() - request.getPrevLogIndex();
        int droppedCount = (int) Math.min(coveredCount, request.getEntriesCount());
        if (coveredCount <= 0
                || (droppedCount == coveredCount
                        && request.getEntries(droppedCount - 1).getTerm() != snapshot.term())) {
            return request;
        }
        List<EntryMeta> entries = request.getEntriesList();
        long droppedBytes = entries.stream()
                .limit(droppedCount)
                .mapToLong(EntryMeta::getDataLen)
                .sum();
        return request.toBuilder()
                .setPrevLogIndex(snapshot.index())
                .setPrevLogTerm(snapshot.term())
                .clearEntries()
                .addAllEntries(entries.subList(droppedCount, entries.size()))
                .setData(request.getData().substring(Math.toIntExact(droppedBytes)))
                .build();
    }
}
