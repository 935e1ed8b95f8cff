package org.gridmarket.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** A first-in, first-out queue that is bounded by the size of its elements. It is not thread-safe. */
final class ByteBoundedQueue<T> {
    private static final int ELEMENT_OVERHEAD_BYTES = 256;

    private final ArrayDeque<T> elements = new ArrayDeque<>();
    private final long capacityBytes;
    private final ToIntFunction<T> sizeFunction;
    private long queuedBytes;

    ByteBoundedQueue(long capacityBytes, ToIntFunction<T> sizeFunction) {
        this.capacityBytes = capacityBytes;
        this.sizeFunction = sizeFunction;
    }

    boolean offer(T element) {
        if (queuedBytes >= capacityBytes) {
            return false;
        }
        queuedBytes += sizeFunction.applyAsInt(element) + ELEMENT_OVERHEAD_BYTES;
        return elements.add(element);
    }

    /** Removes elements until {@code byteLimit} is reached or passed. */
    List<T> take(long byteLimit) {
        List<T> taken = new ArrayList<>();
        long finalBytes = queuedBytes - byteLimit;
        while (!elements.isEmpty() && queuedBytes > finalBytes) {
            T element = elements.remove();
            queuedBytes -= sizeFunction.applyAsInt(element) + ELEMENT_OVERHEAD_BYTES;
            taken.add(element);
        }
        return taken;
    }

    boolean isEmpty() {
        return elements.isEmpty();
    }
}
