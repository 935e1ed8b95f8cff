package org.gridmarket.protocol.access;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.gridmarket.protocol.control.ControlGrpc;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates every gRPC call by its bearer token. It checks the token again for each message of a stream, in both
 * directions, so a revocation or an expiry also ends the streams that are already open.
 */
public final class TokenInterceptor implements ServerInterceptor {
    /** The call's bearer token, for a service that calls other nodes on the caller's behalf. */
    public static final Context.Key<String> SECRET_KEY = Context.key("gridmarket-token");

    /** Tells whether the token of a stream is still valid. Any thread may ask. */
    public static final Context.Key<BooleanSupplier> VALIDITY_KEY =
            Context.keyWithDefault("gridmarket-token-validity", () -> true);

    private static final String SCHEME = "Bearer ";
    private static final Status INVALID_TOKEN =
            Status.UNAUTHENTICATED.withDescription("the bearer token is missing, unknown or revoked");

    public static final String UNCONFIRMED_TOKENS = "the node reaches no other node, so it cannot confirm the token";

    private static final Status UNCONFIRMED = Status.UNAVAILABLE.withDescription(UNCONFIRMED_TOKENS);

    private final Function<ByteString, @Nullable Caller> callersBySecretHash;
    private final Function<String, Optional<String>> findRetryReason;
    private final BooleanSupplier isConfirmed;
    private final LongSupplier realClock;

    public TokenInterceptor(Function<ByteString, @Nullable Caller> callersBySecretHash) {
        this(callersBySecretHash, secret -> Optional.empty(), () -> true, System::currentTimeMillis);
    }

    /**
     * @param findRetryReason says why a secret without a caller may become valid. Such a refusal is retryable
     * @param isConfirmed false while the tokens may be outdated; then only the cluster's status is served, for diagnosis
     */
    public TokenInterceptor(
            Function<ByteString, @Nullable Caller> callersBySecretHash,
            Function<String, Optional<String>> findRetryReason,
            BooleanSupplier isConfirmed,
            LongSupplier realClock) {
        this.realClock = realClock;
        this.findRetryReason = findRetryReason;
        this.isConfirmed = isConfirmed;
        this.callersBySecretHash = callersBySecretHash;
    }

    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
            ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
        String header = headers.get(Tokens.AUTHORIZATION_HEADER);
        String secret = header != null && header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? header.substring(SCHEME.length()).strip()
                : "";
        ByteString secretHash = Tokens.hashSecret(secret);
        Caller caller = findValidCaller(secretHash);
        boolean isUnavailable = !isConfirmed.getAsBoolean()
                && !call.getMethodDescriptor()
                        .getFullMethodName()
                        .equals(ControlGrpc.getGetClusterStatusMethod().getFullMethodName());
        if (isUnavailable || caller == null) {
            call.close(isUnavailable ? UNCONFIRMED : getRefusal(secret), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        Context context = Context.current().withValues(Caller.CONTEXT_KEY, caller, SECRET_KEY, secret);
        if (call.getMethodDescriptor().getType() == MethodType.UNARY) {
            return Contexts.interceptCall(context, call, headers, next);
        }
        RevocableCall<I, O> revocableCall = new RevocableCall<>(call, secret);
        BooleanSupplier validity = () -> findValidCaller(secretHash) != null && isConfirmed.getAsBoolean();
        return revocableCall.wrapListener(
                Contexts.interceptCall(context.withValue(VALIDITY_KEY, validity), revocableCall, headers, next));
    }

    private @Nullable Caller findValidCaller(ByteString secretHash) {
        Caller caller = callersBySecretHash.apply(secretHash);
        return caller == null || caller.describeExpiry(realClock).isPresent() ? null : caller;
    }

    private Status getRefusal(String secret) {
        return findRetryReason
                .apply(secret)
                .map(Status.UNAVAILABLE::withDescription)
                .or(() -> Optional.ofNullable(callersBySecretHash.apply(Tokens.hashSecret(secret)))
                        .flatMap(caller -> caller.describeExpiry(realClock))
                        .map(Status.UNAUTHENTICATED::withDescription))
                .orElse(INVALID_TOKEN);
    }

    /** A stream that closes itself at its first message after a revocation. The service sees a cancellation. */
    private final class RevocableCall<I, O> extends SimpleForwardingServerCall<I, O> {
        private final String secret;
        private final ByteString secretHash;
        private boolean closed;
        private volatile boolean revoked;

        RevocableCall(ServerCall<I, O> call, String secret) {
            super(call);
            this.secret = secret;
            secretHash = Tokens.hashSecret(secret);
        }

        @Override
        public synchronized void sendHeaders(Metadata headers) {
            if (!revoked) {
                super.sendHeaders(headers);
            }
        }

        @Override
        public synchronized void sendMessage(O message) {
            if (!closeIfRevoked()) {
                super.sendMessage(message);
            }
        }

        @Override
        public synchronized void close(Status status, Metadata trailers) {
            if (!closed) {
                closed = true;
                super.close(status, trailers);
            }
        }

        private boolean closeIfRevoked() {
            if (!revoked && findValidCaller(secretHash) == null) {
                revoked = true;
                close(getRefusal(secret), new Metadata());
            }
            if (!revoked && !isConfirmed.getAsBoolean()) {
                revoked = true;
                close(UNCONFIRMED, new Metadata());
            }
            return revoked;
        }

        ServerCall.Listener<I> wrapListener(ServerCall.Listener<I> listener) {
            return new SimpleForwardingServerCallListener<>(listener) {
                @Override
                public void onMessage(I message) {
                    if (!closeIfRevoked()) {
                        super.onMessage(message);
                    }
                }

                @Override
                public void onComplete() {
                    if (revoked) {
                        super.onCancel();
                    } else {
                        super.onComplete();
                    }
                }
            };
        }
    }
}
