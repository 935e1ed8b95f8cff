package org.gridmarket.client;

import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link GridClient}. Each {@code with} method returns a changed copy. */
public final class ClientOptions {
    private static final Pattern ADDRESS = Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+]):(?<port>\\d{1,5})");

    final List<String> seedAddresses;
    final String token;

    @Nullable
    String caCertificate;

    Duration timeout = Duration.ofSeconds(30);
    Duration maxBatchDelay = Duration.ofMillis(160);
    int maxPendingCommands = 200_000;
    boolean retriesOverload = true;
    Path path = Path.AUTOMATIC;

    @Nullable
    EventLoop eventLoop;

    Consumer<NettyChannelBuilder> channelCustomizer = builder -> {};

    /** How commands and events travel. */
    public enum Path {
        /** The default, which is {@link #GATEWAY}. */
        AUTOMATIC,
        /** On one stream for each shard, to its leader. */
        DIRECT,
        /** On one stream for each cell, through the relay of one of its nodes, unless that is cut off from a leader. */
        GATEWAY
    }

    private ClientOptions(List<String> seedAddresses, String token) {
        this.seedAddresses = List.copyOf(seedAddresses);
        this.token = token;
    }

    /** Takes the gRPC addresses (host:port) of one or more nodes. The client learns the others from them. */
    public static ClientOptions of(List<String> seedAddresses, String token) {
        if (seedAddresses.isEmpty()) {
            throw new InvalidInputException("a client needs the address of at least one node");
        }
        for (String address : seedAddresses) {
            Matcher matcher = ADDRESS.matcher(address);
            if (!matcher.matches()) {
                throw new InvalidInputException("node address '" + address + "' is not host:port");
            }
            InputBounds.checkRange(
                    "port of node address '" + address + "'", Long.parseLong(matcher.group("port")), 1, 65_535);
        }
        return new ClientOptions(seedAddresses, token);
    }

    /** Takes the addresses, the CA certificate and the operator's token from {@code cluster}. */
    public static ClientOptions of(ClusterFile cluster) {
        return of(cluster.nodes().stream().map(ClusterFile.Node::grpcAddress).toList(), cluster.operatorToken())
                .withCaCertificate(cluster.caCertificate());
    }

    /** Uses TLS and trusts only the certificate in {@code pem}. With null, connections are plain. */
    public ClientOptions withCaCertificate(@Nullable String pem) {
        return copyWith(copy -> copy.caCertificate = pem);
    }

    /** Sets how long a command or call is retried before it fails. The default is 30 s. */
    public ClientOptions withTimeout(Duration newTimeout) {
        InputBounds.checkRange(
                "timeout in ms", newTimeout.toMillis(), 1, Duration.ofDays(1).toMillis());
        return copyWith(copy -> copy.timeout = newTimeout);
    }

    /**
     * Limits the wait for a batch to fill. The default limit is 160 ms. A node requests 10 to 40 ms, and 160 ms only while this client's
     * batches wait behind a backlog. An idle client does not wait.
     */
    public ClientOptions withMaxBatchDelay(Duration delay) {
        InputBounds.checkRange("max batch delay in ms", delay.toMillis(), 0, 1000);
        return copyWith(copy -> copy.maxBatchDelay = delay);
    }

    /** Sets how many of a token's commands may await their results. The default is 200,000. */
    public ClientOptions withMaxPendingCommands(int count) {
        InputBounds.checkRange("max pending commands", count, 1, 1 << 30);
        return copyWith(copy -> copy.maxPendingCommands = count);
    }

    /** Sets whether the client waits and retries when a node is overloaded, which is the default, or fails at once. */
    public ClientOptions withOverloadRetries(boolean enabled) {
        return copyWith(copy -> copy.retriesOverload = enabled);
    }

    public ClientOptions withPath(Path newPath) {
        return copyWith(copy -> copy.path = newPath);
    }

    /** Runs the client's sockets, timers and stream callbacks on one NIO event loop. No callback may then block. */
    public ClientOptions withEventLoop(EventLoop loop) {
        return copyWith(copy -> copy.eventLoop = loop);
    }

    /** Adjusts each channel before it is built, for example to share an event loop group. */
    public ClientOptions withChannelCustomizer(Consumer<NettyChannelBuilder> customizer) {
        return copyWith(copy -> copy.channelCustomizer = customizer);
    }

    private ClientOptions copyWith(Consumer<ClientOptions> change) {
        ClientOptions copy = new ClientOptions(seedAddresses, token);
        copy.caCertificate = caCertificate;
        copy.timeout = timeout;
        copy.path = path;
        copy.eventLoop = eventLoop;
        copy.maxBatchDelay = maxBatchDelay;
        copy.maxPendingCommands = maxPendingCommands;
        copy.retriesOverload = retriesOverload;
        copy.channelCustomizer = channelCustomizer;
        change.accept(copy);
        return copy;
    }
}
