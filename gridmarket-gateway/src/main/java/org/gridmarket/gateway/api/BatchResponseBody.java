package org.gridmarket.gateway.api;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.gateway.http.Response;

/** Encodes a batch's results chunk by chunk, because their JSON can exceed a token's memory quota. */
final class BatchResponseBody implements Response.StreamedBody {
    private static final int CHUNK_LENGTH = 64 << 10;

    /** The heap of a decoded schedule change, with its encoding. */
    private static final long BYTES_PER_CHANGE = 60;

    private final Queue<Supplier<Object>> results;
    private final long changeCount;
    private String separator = "{\"results\":[";

    /** @param results one or more suppliers of a result's JSON value */
    BatchResponseBody(List<Supplier<Object>> results, long changeCount) {
        this.changeCount = changeCount;
        this.results = new ArrayDeque<>(results);
    }

    @Override
    public long getRetainedBytes() {
        return BYTES_PER_CHANGE * changeCount;
    }

    @Override
    public CompletableFuture<Optional<String>> readChunk(Executor worker) {
        if (results.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        StringBuilder chunk = new StringBuilder();
        while (!results.isEmpty() && chunk.length() < CHUNK_LENGTH) {
            chunk.append(separator).append(Json.encode(results.remove().get()));
            separator = ",";
        }
        return CompletableFuture.completedFuture(Optional.of(chunk + (results.isEmpty() ? "]}" : "")));
    }
}
