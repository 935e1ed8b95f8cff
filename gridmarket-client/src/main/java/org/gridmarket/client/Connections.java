package org.gridmarket.client;

import com.google.common.net.UrlEscapers;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.Trailers;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The channels and threads that all views of a client share. */
final class Connections implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connections.class);
    static final int MAX_RESPONSE_BYTES = 256 << 20;

    /** A fixed window spares the node the pings with which gRPC otherwise tunes it. */
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

    /** Separates the two parts of a forwarded address. */
    private static final String FORWARDER_SEPARATOR = " via ";

    private final ClientOptions options;
    private final ChannelCredentials credentials;
    private final Map<String, ManagedChannel> channelsByAddress = new ConcurrentHashMap<>();
    private final ScheduledThreadPoolExecutor timer =
            new ScheduledThreadPoolExecutor(1, task -> createDaemon(task, "gridmarket-client-timer"));
    private final ExecutorService callbackExecutor =
            Executors.newCachedThreadPool(task -> createDaemon(task, "gridmarket-client-callback"));

    /** One thread, so that a burst of failures queues instead of starting a thread each. */
    private final ThreadPoolExecutor completionExecutor = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> createDaemon(task, "gridmarket-client-completion"));

    private final AtomicLong minRoutingVersion = new AtomicLong();
    private volatile boolean closed;

    Connections(ClientOptions options) {
        this.options = options;
        this.credentials = createCredentials(options.caCertificate);
    }

    ClientOptions getOptions() {
        return options;
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns the routing version below which some shard has declared the table out of date. */
    long getMinRoutingVersion() {
        return minRoutingVersion.get();
    }

    void raiseMinRoutingVersion(long version) {
        minRoutingVersion.accumulateAndGet(version, Math::max);
    }

    /** Returns the address for calls that the {@link CallForwarder} at {@code forwarderAddress} passes on to {@code address}. */
    static String formatForwardedAddress(String address, String forwarderAddress) {
        return address + FORWARDER_SEPARATOR + forwarderAddress;
    }

    /** Starts a call whose listener runs on a callback thread. */
    <Q, R> ClientCall<Q, R> startCall(
            String address,
            Metadata headers,
            MethodDescriptor<Q, R> method,
            CallOptions callOptions,
            ClientCall.Listener<R> listener) {
        String[] addresses = address.split(FORWARDER_SEPARATOR, 2);
        boolean isForwarded = addresses.length > 1 && CallForwarder.isForwardable(method);
        if (isForwarded) {
            headers.put(CallForwarder.DESTINATION_KEY, addresses[0]);
        }
        ManagedChannel channel = channelsByAddress.computeIfAbsent(addresses[isForwarded ? 1 : 0], this::createChannel);
        if (closed) {
            channel.shutdownNow();
        } else if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
            // Callers pace their own retries. gRPC's backoff would hide a restarted node for up to two minutes.
            channel.resetConnectBackoff();
        }
        // A call must not be cancelled along with a server call on whose thread it happens to start.
        Context previous = Context.ROOT.attach();
        try {
            ClientCall<Q, R> call = channel.newCall(method, callOptions);
            call.start(listener, headers);
            return call;
        } finally {
            Context.ROOT.detach(previous);
        }
    }

    /** Starts a streaming call. It requests the next response only after {@code onResponse} has returned. */
    <Q, R> ClientCall<Q, R> startStream(
            String address,
            String token,
            MethodDescriptor<Q, R> method,
            Consumer<R> onResponse,
            Consumer<Status> onClose) {
        AtomicReference<ClientCall<Q, R>> startedCall = new AtomicReference<>();
        ClientCall.Listener<R> listener = new ClientCall.Listener<>() {
            @Override
            public void onMessage(R response) {
                onResponse.accept(response);
                Objects.requireNonNull(startedCall.get()).request(1);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                onClose.accept(status);
            }
        };
        ClientCall<Q, R> call = startCall(address, Tokens.createHeaders(token), method, CallOptions.DEFAULT, listener);
        startedCall.set(call);
        call.request(1);
        return call;
    }

    /** Makes one attempt at a unary call, and returns an action that cancels it. */
    <Q, R> Runnable callUnary(
            String address,
            UnaryRequest<Q, R> request,
            long timeoutNanos,
            Consumer<R> onResponse,
            Consumer<Status> onFailure) {
        ClientCall.Listener<R> listener = new ClientCall.Listener<>() {
            private @Nullable R response;

            @Override
            public void onMessage(R message) {
                response = message;
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                String version = trailers.get(Trailers.MIN_ROUTING_VERSION);
                if (version != null) {
                    raiseMinRoutingVersion(Long.parseLong(version));
                }
                if (status.isOk() && response != null) {
                    onResponse.accept(response);
                } else {
                    onFailure.accept(status);
                }
            }
        };
        CallOptions callOptions = CallOptions.DEFAULT.withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS);
        Metadata headers = Tokens.createHeaders(request.token());
        if (request.header() != null) {
            headers.put(ChangeHeaders.METADATA_KEY, request.header().toByteArray());
        }
        ClientCall<Q, R> call = startCall(address, headers, request.method(), callOptions, listener);
        call.request(1);
        call.sendMessage(request.message());
        call.halfClose();
        return () -> call.cancel("another node took over", null);
    }

    /** Also starts to connect again, if the last connection has ended. */
    boolean isConnected(String address) {
        ManagedChannel channel = channelsByAddress.get(address);
        return channel != null && channel.getState(true) == ConnectivityState.READY;
    }

    /** Makes later calls to {@code address} use a new connection, in case the present one is half open. */
    void abandonConnection(String address) {
        ManagedChannel channel = channelsByAddress.get(address);
        if (channel != null) {
            channel.enterIdle();
        }
    }

    /** Runs {@code task} on the timer thread. It must not block or run a caller's code. */
    @SuppressWarnings("FutureReturnValueIgnored") // runGuarded reports any failure.
    void schedule(Runnable task, long delayNanos) {
        // After a close the event loop may be gone, and the remaining tasks must still complete their futures.
        ScheduledExecutorService executor = options.eventLoop == null || closed ? timer : options.eventLoop;
        executor.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Runs {@code task}, which may run a caller's code, away from the timer thread and the caller's locks. */
    void runCallback(Runnable task) {
        completionExecutor.execute(() -> runGuarded(task));
    }

    /** Fails the calls in progress. The threads finish their tasks, so that every future completes, and then exit. */
    @Override
    public void close() {
        closed = true;
        channelsByAddress.values().forEach(ManagedChannel::shutdownNow);
        timer.setKeepAliveTime(1, TimeUnit.SECONDS);
        timer.allowCoreThreadTimeOut(true);
    }

    private ManagedChannel createChannel(String address) {
        NettyChannelBuilder builder = NettyChannelBuilder.forTarget(formatTarget(address), credentials)
                .executor(callbackExecutor)
                .disableRetry()
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_RESPONSE_BYTES);
        if (options.eventLoop != null) {
            builder.eventLoopGroup(options.eventLoop)
                    .channelType(NioSocketChannel.class)
                    .executor(options.eventLoop);
        }
        options.channelCustomizer.accept(builder);
        return builder.build();
    }

    /** A target is a URI, in whose path the brackets of an IPv6 address must be percent-encoded. */
    private static String formatTarget(String address) {
        return "dns:///" + UrlEscapers.urlPathSegmentEscaper().escape(address);
    }

    private static ChannelCredentials createCredentials(@Nullable String caCertificate) {
        if (caCertificate == null) {
            return InsecureChannelCredentials.create();
        }
        byte[] pem = caCertificate.getBytes(StandardCharsets.UTF_8);
        try {
            // gRPC parses the certificate only when it builds a channel, which is too late to report bad input.
            CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(pem));
            return TlsChannelCredentials.newBuilder()
                    .trustManager(new ByteArrayInputStream(pem))
                    .build();
        } catch (IOException | CertificateException exception) {
            throw new InvalidInputException(
                    "caCertificate is not a PEM certificate: " + exception.getMessage(), exception);
        }
    }

    private static void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException exception) {
            LOGGER.error("client task failed", exception);
        }
    }

    private static Thread createDaemon(Runnable task, String name) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }
}
