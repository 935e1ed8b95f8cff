package org.gridmarket.core.market;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.allowance.Update;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.order.Side;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which messages between shards may wait for their recipient's next tick. */
class DeferrableMessageTest {
    private final TestGrid grid = GridBuilder.describeTree(10_000, 100_000, 100_000)
            .set(Parameter.MAX_RELIEF_RENT, Parameter.MAX_RELIEF_RENT.getDefaultValue())
            .assignShard("left", 1)
            .build();
    private final List<MarketMessage> messages = new ArrayList<>();

    @BeforeEach
    void recordMessages() {
        grid.runPriceRounds();
        grid.getNetwork().setPolicy(message -> {
            messages.add(message);
            return List.of(0);
        });
    }

    @Test
    void heartbeatsWait() {
        grid.runPriceRounds();

        assertThat(messages).isNotEmpty().allMatch(MarketMessage::isDeferrable);
    }

    @Test
    void changedSignalsAndReliefDoNotWait() {
        grid.setPrice("gsp", 10, 2 * TestGrid.ENERGY_PRICE);
        grid.runTicks(1);
        assertThat(messages).anyMatch(message -> message.recipientId().equals("left") && !message.isDeferrable());

        grid.place("c", TestOrder.of(Side.BUY, 10_000).withPower(10_000).withSlots(1, 2));
        grid.runPriceRounds();
        grid.place("a", TestOrder.of(Side.SELL, 2500).withLimitPrice(TestGrid.ENERGY_PRICE + 5000));
        grid.place("d", TestOrder.of(Side.BUY, 2500));
        grid.runPriceRounds();
        assertThat(messages)
                .filteredOn(message -> message.senderId().equals("left"))
                .anyMatch(MarketMessage::isDeferrable)
                .anyMatch(message -> !message.isDeferrable())
                .allMatch(message -> message.isDeferrable()
                        != Update.decode(message.payload()).hasRelief());
    }
}
