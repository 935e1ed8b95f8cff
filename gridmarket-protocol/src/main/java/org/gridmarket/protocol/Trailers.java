package org.gridmarket.protocol;

import io.grpc.Metadata;

/** The gRPC trailers of the API. */
public final class Trailers {
    /** See {@code BatchResult.min_routing_version}. It is absent until a market has left one of the node's shards. */
    public static final Metadata.Key<String> MIN_ROUTING_VERSION =
            Metadata.Key.of("min-routing-version", Metadata.ASCII_STRING_MARSHALLER);

    private Trailers() {}
}
