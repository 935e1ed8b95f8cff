package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.gridmarket.protocol.v1.GetLeaderRequest;
import org.gridmarket.protocol.v1.GetLeaderResponse;
import org.gridmarket.protocol.v1.GetRoutingTableRequest;
import org.gridmarket.protocol.v1.GetRoutingTableResponse;
import org.gridmarket.protocol.v1.LocateDevicesRequest;
import org.gridmarket.protocol.v1.LocateDevicesResponse;
import org.gridmarket.protocol.v1.RoutingServiceGrpc;
import org.gridmarket.protocol.v1.TradingServiceGrpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DeviceLocatorTest {
    private static final int STALLED_SHARD_ID = 2;
    private static final int LOOKUP_COUNT = 300;

    private final AtomicInteger unansweredCount = new AtomicInteger();
    private volatile String address = "";

    /** Each unanswered request counts towards its token's queries in progress, although no caller waits for it. */
    @Test
    void lookupsDoNotAccumulateOnAStalledShard() throws Exception {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new RoutingTableService())
                .addService(new TradingService())
                .build()
                .start();
        address = "127.0.0.1:" + server.getPort();
        try (GridClient client = GridClient.create(ClientOptions.of(List.of(address), "token"))) {
            for (int index = 0; index < LOOKUP_COUNT; index++) {
                assertThat(client.getQueries().getFeederId("d" + index).join()).isEqualTo("f");
            }

            assertThat(unansweredCount.get()).isBetween(1, LOOKUP_COUNT / 2);
        } finally {
            server.shutdownNow();
        }
    }

    private static <T> void sendResponse(StreamObserver<T> observer, T response) {
        observer.onNext(response);
        observer.onCompleted();
    }

    private final class RoutingTableService extends RoutingServiceGrpc.RoutingServiceImplBase {
        @Override
        public void getRoutingTable(GetRoutingTableRequest request, StreamObserver<GetRoutingTableResponse> observer) {
            GetRoutingTableResponse.Builder table =
                    GetRoutingTableResponse.newBuilder().setVersion(1);
            table.addNodesBuilder().setNodeId("n0").setGrpcAddress(address);
            table.addShardsBuilder().setShardId(1).addReplicaNodeIds("n0");
            table.addShardsBuilder().setShardId(STALLED_SHARD_ID).addReplicaNodeIds("n0");
            sendResponse(observer, table.build());
        }
    }

    private final class TradingService extends TradingServiceGrpc.TradingServiceImplBase {
        @Override
        public void getLeader(GetLeaderRequest request, StreamObserver<GetLeaderResponse> observer) {
            sendResponse(
                    observer,
                    GetLeaderResponse.newBuilder()
                            .setLeaderNodeId("n0")
                            .setTerm(1)
                            .build());
        }

        @Override
        public void locateDevices(LocateDevicesRequest request, StreamObserver<LocateDevicesResponse> observer) {
            if (request.getShardId() == STALLED_SHARD_ID) {
                unansweredCount.incrementAndGet();
                return;
            }
            LocateDevicesResponse.Builder response = LocateDevicesResponse.newBuilder();
            request.getDeviceIdsList()
                    .forEach(id -> response.addDevicesBuilder().setDeviceId(id).setFeederId("f"));
            sendResponse(observer, response.build());
        }
    }
}
