package org.gridmarket.client;

import java.util.function.BooleanSupplier;

/**
 * The request for which a proxy makes an operator's change.
 *
 * @param startNanos the earliest {@link System#nanoTime} at which the request may have arrived
 * @param isAbandoned whether the operator has stopped waiting, and so may have made a later change
 */
public record ChangeOrigin(long startNanos, BooleanSupplier isAbandoned) {

    static ChangeOrigin startNow() {
        return new ChangeOrigin(System.nanoTime(), () -> false);
    }
}
