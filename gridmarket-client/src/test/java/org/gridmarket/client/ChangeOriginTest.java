package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ChangeOriginTest {
    private static final long READ_MILLIS = 600;

    private final long startNanos = System.nanoTime();
    private final List<Long> paddingsMillis = new ArrayList<>();
    private int slowReadCount = Integer.MAX_VALUE;

    @Test
    void readThatTheNodeHeldIsNotRepeated() {
        readVersion(new ChangeOrigin(startNanos, () -> false), 10 * READ_MILLIS);

        assertThat(paddingsMillis).hasSize(1);
    }

    @Test
    void ageCoversTheTransitTimeOnlyFromTheThirdRead() {
        readVersion(new ChangeOrigin(startNanos, () -> false), 0);

        assertThat(paddingsMillis).hasSizeGreaterThanOrEqualTo(3);
        assertThat(paddingsMillis.subList(0, 2)).allMatch(paddingMillis -> paddingMillis <= 0);
        assertThat(paddingsMillis.get(paddingsMillis.size() - 1)).isGreaterThan(READ_MILLIS / 2);
    }

    @Test
    void fastReadAfterTwoSlowOnesDoesNotOverstateTheAge() {
        slowReadCount = 2;

        readVersion(new ChangeOrigin(startNanos, () -> false), 0);

        assertThat(paddingsMillis.get(paddingsMillis.size() - 1)).isLessThan(READ_MILLIS / 2);
    }

    @Test
    void abandonedCallRepeatsNoRead() {
        assertThatThrownBy(() -> readVersion(new ChangeOrigin(startNanos, () -> true), 0))
                .hasMessageContaining("abandoned");
        assertThat(paddingsMillis).hasSize(1);
    }

    /** Each slow read takes {@link #READ_MILLIS}, and its response states {@code handlingMillis}. */
    private void readVersion(ChangeOrigin origin, long handlingMillis) {
        origin.<Long>readVersion(
                        ageMillis -> {
                            paddingsMillis.add(
                                    ageMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
                            return paddingsMillis.size() > slowReadCount
                                    ? CompletableFuture.completedFuture(handlingMillis)
                                    : new CompletableFuture<Long>()
                                            .completeOnTimeout(handlingMillis, READ_MILLIS, TimeUnit.MILLISECONDS);
                        },
                        Long::longValue)
                .join();
    }
}
