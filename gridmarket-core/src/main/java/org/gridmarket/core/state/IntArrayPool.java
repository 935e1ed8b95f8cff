package org.gridmarket.core.state;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Hands the array that one table has outgrown to the next that grows to its size. A growing book would otherwise fill the old generation
 * with several times its growth, and cause a full collection; see journal/node-memory.md. The references are weak, because such an
 * array stays until that collection anyway. It serves the whole process, and is thread-safe.
 */
final class IntArrayPool {
    /** Shorter arrays are not worth a reference. */
    private static final int MIN_LENGTH = 256;

    private static final int MAX_ARRAYS_PER_LENGTH = 1024;
    private static final Map<Integer, Deque<WeakReference<int[]>>> FREE_ARRAYS_BY_LENGTH = new HashMap<>();

    private IntArrayPool() {}

    /** Like {@link Arrays#copyOf}, but it rounds {@code minLength} up by at most a quarter. The caller must drop {@code array}. */
    static int[] resizeArray(int[] array, int minLength) {
        int length = roundUpLength(minLength);
        int[] result = pollArray(length);
        if (result == null) {
            result = Arrays.copyOf(array, length);
        } else {
            int keptLength = Math.min(array.length, length);
            System.arraycopy(array, 0, result, 0, keptLength);
            Arrays.fill(result, keptLength, length, 0);
        }
        if (array.length >= MIN_LENGTH && array.length == roundUpLength(array.length)) {
            addArray(array);
        }
        return result;
    }

    /** There are four lengths for each doubling. */
    private static int roundUpLength(int length) {
        int step = Math.max(1, Integer.highestOneBit(length) / 4);
        return (length + step - 1) / step * step;
    }

    private static synchronized int @Nullable [] pollArray(int length) {
        Deque<WeakReference<int[]>> arrays = FREE_ARRAYS_BY_LENGTH.get(length);
        int[] array = null;
        while (array == null && arrays != null && !arrays.isEmpty()) {
            array = arrays.removeFirst().get();
        }
        return array;
    }

    private static synchronized void addArray(int[] array) {
        Deque<WeakReference<int[]>> arrays =
                FREE_ARRAYS_BY_LENGTH.computeIfAbsent(array.length, unused -> new ArrayDeque<>());
        arrays.addLast(new WeakReference<>(array));
        if (arrays.size() > MAX_ARRAYS_PER_LENGTH) {
            arrays.removeFirst();
        }
    }
}
