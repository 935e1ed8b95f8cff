package org.gridmarket.simulation.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.gridmarket.core.Limits;
import org.gridmarket.core.market.Operation.PublishSupply;
import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.scenario.OperationCoalescer;
import org.junit.jupiter.api.Test;

class OperationCoalescerTest {
    private final OperationCoalescer coalescer = new OperationCoalescer();

    private static SlotSupply createSlot(long startMillis, int price) {
        return new SlotSupply(startMillis, List.of(new Tranche(price, 1000)));
    }

    @Test
    void keepsTheLatestSupplyOfEachSlotThatHasNotClosed() {
        coalescer.addOperation(
                new PublishSupply("gsp", List.of(createSlot(0, 1), createSlot(10, 1), createSlot(20, 1))));
        coalescer.addOperation(new PublishSupply("gsp", List.of(createSlot(20, 2))));

        assertThat(coalescer.listOperations(10))
                .containsExactly(new PublishSupply("gsp", List.of(createSlot(10, 1), createSlot(20, 2))));
    }

    @Test
    void removesTheSupersededPartOfALimit() {
        coalescer.addOperation(new SetLimit("feeder", 0, 30, 1, 1, /* replace= */ true));
        coalescer.addOperation(new SetLimit("feeder", 10, 20, 2, 2, /* replace= */ true));

        assertThat(coalescer.listOperations(10))
                .containsExactly(
                        new SetLimit("feeder", 10, 20, 2, 2, /* replace= */ true),
                        new SetLimit("feeder", 20, 30, 1, 1, /* replace= */ true));
    }

    @Test
    void splitsSupplyThatWouldNotFitInOneMessage() {
        List<Tranche> tranches = Collections.nCopies(Limits.MAX_TRANCHES_PER_SLOT, new Tranche(1, 1000));
        List<SlotSupply> slots = LongStream.range(0, 60 * 48)
                .mapToObj(start -> new SlotSupply(start, tranches))
                .toList();
        slots.forEach(slot -> coalescer.addOperation(new PublishSupply("gsp", List.of(slot))));

        assertThat(coalescer.listOperations(0))
                .map(operation -> ((PublishSupply) operation).slots())
                .allSatisfy(part -> assertThat(part.size() * tranches.size()).isLessThanOrEqualTo(100_000))
                .flatMap(part -> part)
                .isEqualTo(slots);
    }
}
