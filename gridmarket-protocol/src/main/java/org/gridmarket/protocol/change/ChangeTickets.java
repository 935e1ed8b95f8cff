package org.gridmarket.protocol.change;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.security.SecureRandom;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.v1.ChangeTicket;
import org.jspecify.annotations.Nullable;

/** Creates tickets, and passes the ticket in a call's metadata to its service. */
public final class ChangeTickets implements ServerInterceptor {

    public static final Metadata.Key<byte[]> HEADER =
            Metadata.Key.of("change-ticket-bin", Metadata.BINARY_BYTE_MARSHALLER);

    private static final Context.Key<byte[]> CONTEXT_KEY = Context.key("gridmarket-change-ticket");
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Returns a random id that is not 0. */
    public static long generateId() {
        return RANDOM.nextLong() | 1;
    }

    public static ChangeTicket createTicket(long order, long startMillis) {
        return ChangeTicket.newBuilder()
                .setId(generateId())
                .setOrder(order)
                .setStartMillis(startMillis)
                .build();
    }

    /** Returns the ticket of the current gRPC call, or null if it has none. */
    public static @Nullable ChangeTicket findCurrent() {
        byte[] bytes = CONTEXT_KEY.get();
        if (bytes == null) {
            return null;
        }
        try {
            ChangeTicket ticket = ChangeTicket.parseFrom(bytes);
            if (ticket.getId() == 0) {
                throw new InvalidInputException("the ticket in " + HEADER.name() + " has no id");
            }
            return ticket;
        } catch (InvalidProtocolBufferException exception) {
            throw new InvalidInputException(
                    HEADER.name() + " is not a ChangeTicket: " + exception.getMessage(), exception);
        }
    }

    /** Throws {@code CANCELLED} if the caller gave up before its ticket was issued, since it may have made a later change. */
    public static void checkNotCancelled(Context call) {
        if (call.isCancelled()) {
            throw Status.CANCELLED
                    .withDescription("the caller cancelled the change")
                    .asRuntimeException();
        }
    }

    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
            ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
        byte[] ticket = headers.get(HEADER);
        return ticket == null
                ? next.startCall(call, headers)
                : Contexts.interceptCall(Context.current().withValue(CONTEXT_KEY, ticket), call, headers, next);
    }
}
