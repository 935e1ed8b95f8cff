package org.gridmarket.server.http;

import java.util.concurrent.Semaphore;

/** The share of the server's memory budget that one connection holds for its current request or response. */
final class MemoryReservation {
    /** This much is outside the budget, so large uploads and slow readers cannot starve commands. */
    private static final int UNBUDGETED_BYTES = 16 << 10;

    private final Semaphore budgetBytes;
    private int reservedBytes;

    MemoryReservation(Semaphore budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** Grows or shrinks the reservation to {@code byteCount}, or throws an exception with status 503. */
    void resize(int byteCount) {
        int extraBytes = Math.max(0, byteCount - UNBUDGETED_BYTES) - reservedBytes;
        if (extraBytes <= 0) {
            budgetBytes.release(-extraBytes);
        } else if (!budgetBytes.tryAcquire(extraBytes)) {
            throw HttpException.unavailable("too many large requests and responses are in progress");
        }
        reservedBytes += extraBytes;
    }
}
