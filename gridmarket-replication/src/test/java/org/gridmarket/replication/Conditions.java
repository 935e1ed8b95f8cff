package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for conditions in tests. */
public final class Conditions {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private Conditions() {}

    public static void waitUntil(Supplier<String> description, BooleanSupplier condition) {
        assertThat(pollCondition(TIMEOUT, condition)).as(description).isTrue();
    }

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean pollCondition(Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
        return true;
    }
}
