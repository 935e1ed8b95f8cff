package org.gridmarket.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntArrayPoolTest {
    /** No other test has an array this long, so none takes it from the pool. */
    private static final int LENGTH = 7 << 21;

    @Test
    void reusesAnOutgrownArrayWithoutItsContent() {
        int[] outgrown = new int[LENGTH];
        Arrays.fill(outgrown, -1);
        int[] shrunk = IntArrayPool.resizeArray(outgrown, 2);

        int[] reused = IntArrayPool.resizeArray(new int[] {1, 2, 3}, LENGTH - 1);

        assertThat(shrunk).containsExactly(-1, -1);
        assertThat(reused == outgrown).isTrue();
        assertThat(Arrays.mismatch(reused, Arrays.copyOf(new int[] {1, 2, 3}, LENGTH)))
                .isEqualTo(-1);
        assertThat(IntArrayPool.resizeArray(new int[0], LENGTH) == reused).isFalse();
    }

    @Test
    void roundsALengthUpByAtMostAQuarter() {
        IntStream.range(1, 5000)
                .forEach(length -> assertThat(IntArrayPool.resizeArray(new int[0], length).length)
                        .isBetween(length, length + length / 4));
    }
}
