package org.gridmarket.client;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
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

    /** An unnoticed stall takes up to 300 ms, and the clocks' tolerance 100 ms, of the 500 ms after which two calls are ordered. */
    private static final long MAX_AGE_ERROR_MILLIS = 100;

    /** From this read on, an overstated age is accepted, so that a call ends although its transit times keep changing. */
    private static final int MAX_EXACT_READ_COUNT = 8;

    /** Returns the origin of a call that started {@code ageMillis} ago, and whose caller waits for its result. */
    public static ChangeOrigin ofAge(long ageMillis) {
        return new ChangeOrigin(System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis), () -> false);
    }

    /** Returns the origin of a call that starts now. */
    ChangeOrigin startCall() {
        return startNanos == null ? new ChangeOrigin(System.nanoTime(), isAbandoned) : this;
    }

    /**
     * Reads the version of the call's start. {@code reader} receives the call's age in milliseconds, which is out of date when the node
     * uses it. The node adds the time for which it held the request, which {@code handlingReader} returns from the response. The rest of
     * the round trip is transit time, and the read is repeated until the stated age covers it.
     */
    public <T> CompletableFuture<T> readVersion(
            LongFunction<CompletableFuture<T>> reader, ToLongFunction<T> handlingReader) {
        return startCall().readVersion(reader, handlingReader, 0, 0, 1);
    }

    private <T> CompletableFuture<T> readVersion(
            LongFunction<CompletableFuture<T>> reader,
            ToLongFunction<T> handlingReader,
            long paddingMillis,
            long previousTransitMillis,
            int readCount) {
        long ageMillis = computeAgeMillis();
        return reader.apply(ageMillis + paddingMillis).thenCompose(response -> {
            long transitMillis = computeAgeMillis() - ageMillis - handlingReader.applyAsLong(response);
            // Excess padding dates the call before an earlier change, and so causes a conflict.
            boolean isOverstated = paddingMillis - Math.max(0, transitMillis) > MAX_AGE_ERROR_MILLIS;
            if (transitMillis - paddingMillis <= MAX_AGE_ERROR_MILLIS
                    && (!isOverstated || readCount >= MAX_EXACT_READ_COUNT)) {
                return CompletableFuture.completedFuture(response);
            }
            checkNotAbandoned();
            long nextPaddingMillis = Math.min(transitMillis, previousTransitMillis) - MAX_AGE_ERROR_MILLIS / 2;
            return readVersion(reader, handlingReader, Math.max(0, nextPaddingMillis), transitMillis, readCount + 1);
        });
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
