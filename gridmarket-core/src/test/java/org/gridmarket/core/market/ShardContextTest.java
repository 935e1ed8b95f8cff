package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.state.Codec;
import org.junit.jupiter.api.Test;

class ShardContextTest {
    @Test
    void laterSnapshotReusesAWriterThatWasNotCollected() {
        ShardContext context = new ShardContext(new ShardOutput() {
            @Override
            public long onEvent(DeviceEvent event) {
                return 0;
            }

            @Override
            public void onMessage(MarketMessage message) {}
        });
        // The list keeps the writers reachable, as a promotion does until the next full collection.
        List<Codec> writers = new ArrayList<>();

        for (int count = 0; count < 2; count++) {
            context.startSnapshot(chunk -> {}, writers::add);
            context.finishSnapshot();
        }

        assertThat(writers.get(1)).isSameAs(writers.get(0));
    }
}
