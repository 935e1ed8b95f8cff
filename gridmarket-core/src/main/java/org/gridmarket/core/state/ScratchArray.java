package org.gridmarket.core.state;

import it.unimi.dsi.fastutil.ints.IntArrays;

/** One array for each thread, which holds the old contents of a table while it is reordered. */
final class ScratchArray {
    private static final ThreadLocal<int[]> ARRAYS = ThreadLocal.withInitial(() -> IntArrays.EMPTY_ARRAY);

    private ScratchArray() {}

    /** Returns an array that starts with the first {@code length} of {@code values}. It is valid until the thread's next call. */
    static int[] copyOf(int[] values, int length) {
        int[] copy = IntArrays.grow(ARRAYS.get(), length, 0);
        ARRAYS.set(copy);
        System.arraycopy(values, 0, copy, 0, length);
        return copy;
    }
}
