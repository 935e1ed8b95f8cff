package org.gridmarket.client;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.DeviceViewCodec;
import org.gridmarket.protocol.v1.ListOrdersResponse;
import org.gridmarket.protocol.v1.ScanOrdersRequest;
import org.gridmarket.protocol.v1.ScanOrdersResponse;
import org.gridmarket.protocol.v1.ViewProto;

/** All devices of a token with their live orders, and the cursor of the events that they do not reflect. It is immutable. */
public final class OrderSnapshot {
    private static final int PAGE_LENGTH = 256;

    private final List<ShardCopy> shards;

    /** Keeps the encoded devices of a snapshot. */
    @FunctionalInterface
    public interface PageStore {
        PageStore IN_MEMORY = page -> () -> page;

        /** Returns the reader of {@code page}. It may throw to end the call. */
        Supplier<ByteString> storePage(ByteString page);
    }

    /** The devices of one shard. They stay encoded, which takes a quarter of the memory. */
    static final class ShardCopy {
        private final int shardId;
        private final List<Supplier<ByteString>> pages = new ArrayList<>();

        /** The responses of later passes with only their changed devices, newest first. */
        private final Deque<Supplier<ByteString>> changes = new ArrayDeque<>();

        private ScanOrdersResponse.Completion completion = ScanOrdersResponse.Completion.getDefaultInstance();
        private final ScanOrdersRequest.Builder request;

        ShardCopy(int shardId) {
            this.shardId = shardId;
            request = ScanOrdersRequest.newBuilder().setShardId(shardId);
        }

        ScanOrdersRequest createRequest() {
            return request.build();
        }

        String getMoveStamp() {
            return completion.getMoveStamp();
        }

        void addResponse(ScanOrdersResponse response, PageStore store) {
            if (response.getIsStart()) {
                pages.clear();
                changes.clear();
            }
            response.getPagesList().forEach(page -> pages.add(store.storePage(page)));
            if (response.getChangedDevicesCount() > 0) {
                changes.addFirst(store.storePage(ScanOrdersResponse.newBuilder()
                        .putAllChangedDevices(response.getChangedDevicesMap())
                        .build()
                        .toByteString()));
            }
            request.setState(response.getState());
            completion = response.getCompletion();
        }

        /** Returns the newest version of each device. The result can be iterated once. */
        private Iterable<ViewProto.DeviceDetail> listDevices() {
            Set<String> marketIds = new HashSet<>(completion.getMarketIdsList());
            Set<String> changedIds = new HashSet<>();
            return FluentIterable.from(changes)
                    .transformAndConcat(page -> parse(ScanOrdersResponse.parser(), page.get())
                            .getChangedDevicesMap()
                            .entrySet())
                    .filter(device -> changedIds.add(device.getKey())
                            && !device.getValue().isEmpty())
                    .transform(device -> parse(ViewProto.DeviceDetail.parser(), device.getValue()))
                    .append(FluentIterable.from(pages)
                            .transformAndConcat(page -> parse(ListOrdersResponse.parser(), page.get())
                                    .getDevicesList())
                            .filter(detail ->
                                    !changedIds.contains(detail.getDevice().getId())))
                    .filter(detail -> marketIds.contains(detail.getDevice().getFeederId()));
        }
    }

    OrderSnapshot(Collection<ShardCopy> shards) {
        this.shards = List.copyOf(shards);
    }

    /** Returns each device once, in no particular order, and decodes it on the way. */
    public Iterable<DeviceDetail> getDevices() {
        return Iterables.transform(listMessages(), DeviceViewCodec::decode);
    }

    /** Returns {@link #getDevices} as pages of messages, for a gateway. */
    public Iterable<List<ViewProto.DeviceDetail>> getPages() {
        return Iterables.partition(listMessages(), PAGE_LENGTH);
    }

    /** Returns, by shard, the position before which the devices reflect every event, and from which they reflect none. */
    public Map<Integer, Long> getPositions() {
        Map<Integer, Long> positions = new TreeMap<>();
        shards.forEach(shard -> positions.put(shard.shardId, shard.completion.getHistoryPosition()));
        return positions;
    }

    /** Returns {@link #getPositions} as text, for {@link EventSelection#fromCursor}, the gateway stream or HTTP. */
    public String getCursor() {
        return EventSelection.formatCursor(getPositions(), true);
    }

    private Iterable<ViewProto.DeviceDetail> listMessages() {
        return FluentIterable.from(shards).transformAndConcat(ShardCopy::listDevices);
    }

    private static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("a shard returned malformed devices", exception);
        }
    }
}
