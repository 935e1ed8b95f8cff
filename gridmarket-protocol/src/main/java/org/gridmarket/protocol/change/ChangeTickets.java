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
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.v1.ChangeTicket;
import org.jspecify.annotations.Nullable;

/** Creates tickets, and passes the ticket in a call's metadata to its service. */
public final class ChangeTickets implements ServerInterceptor {

    public static final Metadata.Key<byte[]> HEADER =
            Metadata.Key.of("change-ticket-bin", Metadata.BINARY_BYTE_MARSHALLER);

    public static final String UNKNOWN_ORDER =
            "the change did not execute: the node stalled, and cannot tell whether another"
                    + " change of the same value came later; read the present value, and repeat the call if it is still needed";

    private static final Context.Key<byte[]> CONTEXT_KEY = Context.key("gridmarket-change-ticket");
    private static final Context.Key<Arrival> ARRIVAL_KEY = Context.key("gridmarket-arrival");
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Supplier<OptionalLong> stallStart;

    private record Arrival(long earliestNanos, boolean isDelayed) {}

    /** @param stallStart returns the {@link System#nanoTime} since which a call that starts now may have waited in its socket */
    public ChangeTickets(Supplier<OptionalLong> stallStart) {
        this.stallStart = stallStart;
    }

    /** Returns the longest time that can have passed since the current gRPC call arrived, or zero outside a call. */
    public static Duration computeCallAge() {
        Arrival arrival = ARRIVAL_KEY.get();
        return arrival == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - arrival.earliestNanos());
    }

    /** Returns whether the current gRPC call was read after a stall, so that its age is only an upper bound. */
    public static boolean isCallDelayed() {
        Arrival arrival = ARRIVAL_KEY.get();
        return arrival != null && arrival.isDelayed();
    }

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
        OptionalLong stallStartNanos = stallStart.get();
        Arrival arrival = new Arrival(stallStartNanos.orElseGet(System::nanoTime), stallStartNanos.isPresent());
        Context context = Context.current().withValues(CONTEXT_KEY, headers.get(HEADER), ARRIVAL_KEY, arrival);
        return Contexts.interceptCall(context, call, headers, next);
    }
}
