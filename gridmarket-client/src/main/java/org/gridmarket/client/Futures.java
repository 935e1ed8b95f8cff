package org.gridmarket.client;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Helpers for the client's futures. */
public final class Futures {
    private Futures() {}

    /** Waits like {@link CompletableFuture#join}, but throws the failure itself instead of a wrapper. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException exception) {
            throw unwrap(exception) instanceof RuntimeException cause ? cause : exception;
        }
    }

    /** Returns the failure behind the {@link CompletionException} that a dependent stage receives. */
    public static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    /** Starts {@code call} for every key at once, and returns the values in the order of the keys. */
    public static <K, V> CompletableFuture<Map<K, V>> gather(
            Collection<K> keys, Function<K, CompletableFuture<V>> call) {
        Map<K, CompletableFuture<V>> futures = new LinkedHashMap<>();
        keys.forEach(key -> futures.put(key, call.apply(key)));
        return CompletableFuture.allOf(futures.values().toArray(CompletableFuture[]::new))
                .thenApply(done -> {
                    Map<K, V> values = new LinkedHashMap<>();
                    futures.forEach((key, future) -> values.put(key, future.join()));
                    return values;
                });
    }

    /** Returns the result of a command whose device or feeder could not be located. */
    static CommandResult toCommandResult(Throwable failure) {
        if (unwrap(failure) instanceof ClientException exception) {
            return exception.getKind() == ClientException.Kind.NOT_FOUND
                    ? new CommandResult.UnknownDevice()
                    : new CommandResult.Failed(exception);
        }
        return new CommandResult.Failed(new ClientException(
                ClientException.Kind.INTERNAL, unwrap(failure).toString()));
    }
}
