package org.gridmarket.protocol;

import io.grpc.Metadata;

/** The gRPC trailers of the API. */
public final class Trailers {
    /** See {@code BatchResult.min_routing_version}. It is absent until a market has left one of the node's shards. */
    public static final Metadata.Key<String> MIN_ROUTING_VERSION =
            Metadata.Key.of("min-routing-version", Metadata.ASCII_STRING_MARSHALLER);

    /** The wait after a call was refused for its token's rate, under the name that gRPC's own retry policy reads. */
    public static final Metadata.Key<String> RETRY_AFTER_MILLIS =
            Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER);

    private Trailers() {}
}
