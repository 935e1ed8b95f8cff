package org.gridmarket.gateway.export;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.OrderSnapshot;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.v1.ListOrdersRequest;
import org.gridmarket.protocol.v1.ListOrdersResponse;
import org.gridmarket.protocol.v1.OrderSnapshotServiceGrpc;
import org.gridmarket.protocol.v1.ViewProto;
import org.jspecify.annotations.Nullable;

/** Streams a token's {@link OrderSnapshot}, as fast as the caller reads it. */
public final class OrderSnapshotService extends OrderSnapshotServiceGrpc.OrderSnapshotServiceImplBase {
    private final GridClient client;
    private final ExportQuota quota;

    /** The service never uses the token with which {@code client} was created. */
    public OrderSnapshotService(GridClient client, Path spillDirectory) {
        this.quota = new ExportQuota(spillDirectory);
        this.client = client;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the call.
    public void listOrders(ListOrdersRequest request, StreamObserver<ListOrdersResponse> observer) {
        ServerCallStreamObserver<ListOrdersResponse> call = (ServerCallStreamObserver<ListOrdersResponse>) observer;
        ExportQuota.Reservation reservation;
        try {
            reservation = quota.reserve(Caller.getCurrent());
        } catch (ClientException exception) {
            call.onError(exception.toStatus().asRuntimeException());
            return;
        }
        Sender sender = new Sender(call);
        call.setOnCancelHandler(reservation::release);
        call.setOnCloseHandler(reservation::release);
        call.setOnReadyHandler(sender::sendPages);
        reservation
                .readOrders(client.withToken(TokenInterceptor.SECRET_KEY.get())
                        .withCancellation(call::isCancelled)
                        .getQueries())
                .thenAccept(sender::start)
                .exceptionally(sender::fail);
    }

    private static final class Sender {
        private final ServerCallStreamObserver<ListOrdersResponse> call;
        private @Nullable Iterator<List<ViewProto.DeviceDetail>> pages;
        private String cursor = "";

        Sender(ServerCallStreamObserver<ListOrdersResponse> call) {
            this.call = call;
        }

        synchronized void start(OrderSnapshot snapshot) {
            pages = snapshot.getPages().iterator();
            cursor = snapshot.getCursor();
            sendPages();
        }

        synchronized void sendPages() {
            while (pages != null && call.isReady()) {
                if (pages.hasNext()) {
                    call.onNext(ListOrdersResponse.newBuilder()
                            .addAllDevices(pages.next())
                            .build());
                } else {
                    pages = null;
                    call.onNext(
                            ListOrdersResponse.newBuilder().setCursor(cursor).build());
                    call.onCompleted();
                }
            }
        }

        synchronized @Nullable Void fail(Throwable failure) {
            Status status = Futures.unwrap(failure) instanceof ClientException exception
                    ? exception.toStatus()
                    : Status.INTERNAL.withDescription(Futures.unwrap(failure).toString());
            call.onError(status.asRuntimeException());
            return null;
        }
    }
}
