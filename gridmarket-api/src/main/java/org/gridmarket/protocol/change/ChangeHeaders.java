package org.gridmarket.protocol.change;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.v1.OperationProto.ChangeHeader;

/** Validates the {@link ChangeHeader} of a call, and passes one in the metadata to its service with the time of arrival. */
public final class ChangeHeaders implements ServerInterceptor {
    public static final Metadata.Key<byte[]> METADATA_KEY =
            Metadata.Key.of("change-header-bin", Metadata.BINARY_BYTE_MARSHALLER);
    public static final String NO_TICKETS_MESSAGE = "change tickets no longer exist; send a ChangeHeader with an"
            + " idempotency_key and a seen_version instead, or use the Java client of release 0.3.0";

    public static final String UNKNOWN_ORDER_MESSAGE =
            "the change did not execute: the node stalled, and cannot tell whether another"
                    + " change of the same value came later; read the present value, and repeat the call if it is still needed";

    private static final String INTERNAL_KEY_PREFIX = "gridmarket-retry-";
    private static final Pattern INTERNAL_KEY = Pattern.compile(INTERNAL_KEY_PREFIX + "[0-9a-f-]{36}");
    private static final int MAX_REASON_BYTES = 512;
    private static final Context.Key<byte[]> CONTEXT_KEY = Context.key("gridmarket-change-header");

    private static final Context.Key<Arrival> ARRIVAL_KEY = Context.key("gridmarket-arrival");

    private final Supplier<OptionalLong> stallStart;

    private record Arrival(long earliestNanos, boolean isDelayed) {}

    /** @param stallStart returns the {@link System#nanoTime} since which a call that starts now may have waited in its socket */
    public ChangeHeaders(Supplier<OptionalLong> stallStart) {
        this.stallStart = stallStart;
    }

    /** Returns the longest real time that can have passed since the current gRPC call arrived, or 0 outside a call. */
    public static long computeCallAgeMillis() {
        Arrival arrival = ARRIVAL_KEY.get();
        return arrival == null ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrival.earliestNanos());
    }

    /** Returns whether the current gRPC call was read after a stall, so that its age is only an upper bound. */
    public static boolean isCallDelayed() {
        Arrival arrival = ARRIVAL_KEY.get();
        return arrival != null && arrival.isDelayed();
    }

    /** Returns the header in the metadata of the current gRPC call, with the caller's name. */
    public static ChangeHeader getCurrent() {
        byte[] bytes = CONTEXT_KEY.get();
        try {
            return addCaller(
                    bytes == null ? ChangeHeader.getDefaultInstance() : ChangeHeader.parseFrom(bytes),
                    Caller.getCurrent());
        } catch (InvalidProtocolBufferException exception) {
            throw new InvalidInputException(
                    METADATA_KEY.name() + " is not a ChangeHeader: " + exception.getMessage(), exception);
        }
    }

    /** Validates {@code header}, and returns it with the name of {@code caller}. */
    public static ChangeHeader addCaller(ChangeHeader header, Caller caller) {
        if (!header.getIdempotencyKey().isEmpty()) {
            InputBounds.checkId("idempotency key", header.getIdempotencyKey());
        }
        InputBounds.checkRange(
                "size of the reason in bytes", header.getReasonBytes().size(), 0, MAX_REASON_BYTES);
        if (header.getReason().chars().anyMatch(Character::isISOControl)) {
            throw new InvalidInputException("reason contains a line break or another control character");
        }
        return header.toBuilder()
                .setCaller(caller.name())
                .setRequiredOwner(caller.token().getAggregatorId())
                .build();
    }

    /** Returns a key for a program's own retries of one call, which no later call repeats. */
    public static String generateKey() {
        return INTERNAL_KEY_PREFIX + UUID.randomUUID();
    }

    /** Returns whether {@link #generateKey} made the key of {@code header}. */
    public static boolean hasInternalKey(ChangeHeader header) {
        return INTERNAL_KEY.matcher(header.getIdempotencyKey()).matches();
    }

    /** Returns the hash that identifies a call, or 0 if {@code idempotencyKey} is empty. The keys of different tokens are independent. */
    public static long computeCallId(String caller, String idempotencyKey) {
        return idempotencyKey.isEmpty()
                ? 0
                : Hashing.combine(Hashing.hashText(caller), Hashing.hashText(idempotencyKey)) | 1;
    }

    /** Returns the error for a change whose {@code subject} has changed since the version in {@code header}. */
    public static String describeConflict(ChangeHeader header, String subject, long currentVersion) {
        return header.getIsVersionImplicit()
                ? "the change did not execute, because another change of " + subject
                        + " executed during the call; read the present value, and repeat the call if it is still needed"
                : "the change did not execute, because version " + header.getSeenVersion() + " is not current for "
                        + subject + "; read the present value at version " + currentVersion
                        + ", and repeat the call if it is still needed";
    }

    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
            ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
        OptionalLong stallStartNanos = stallStart.get();
        Arrival arrival = new Arrival(stallStartNanos.orElseGet(System::nanoTime), stallStartNanos.isPresent());
        Context context = Context.current().withValues(CONTEXT_KEY, headers.get(METADATA_KEY), ARRIVAL_KEY, arrival);
        return Contexts.interceptCall(context, call, headers, next);
    }
}
