package org.gridmarket.client;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The request for which a change is made.
 *
 * @param startNanos the earliest {@link System#nanoTime} at which it may have arrived, or null for the start of each call
 * @param isAbandoned whether the operator has stopped waiting, and so may have made a later change
 */
public record ChangeOrigin(@Nullable Long startNanos, BooleanSupplier isAbandoned) {
    /** A call that this program makes for itself. */
    public static final ChangeOrigin LOCAL = new ChangeOrigin(null, () -> false);

    /** A read that took longer may have stated an age that was out of date on arrival. */
    private static final long MAX_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Returns the origin of a call that starts now. */
    ChangeOrigin startCall() {
        return startNanos == null ? new ChangeOrigin(System.nanoTime(), isAbandoned) : this;
    }

    /** Reads the version of the call's start. {@code reader} receives the call's age in milliseconds. */
    <T> CompletableFuture<T> readVersion(LongFunction<CompletableFuture<T>> reader) {
        long readNanos = System.nanoTime();
        return reader.apply(computeAgeMillis())
                .thenCompose(response -> System.nanoTime() - readNanos > MAX_READ_NANOS
                        ? reader.apply(computeAgeMillis())
                        : CompletableFuture.completedFuture(response));
    }

    private long computeAgeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - Objects.requireNonNull(startNanos));
    }

    /** Must follow the read of a version: one that was read after the operator gave up could cover a later change. */
    void checkNotAbandoned() {
        if (isAbandoned.getAsBoolean()) {
            throw new ClientException(ClientException.Kind.UNAVAILABLE, "the caller abandoned the change");
        }
    }
}
