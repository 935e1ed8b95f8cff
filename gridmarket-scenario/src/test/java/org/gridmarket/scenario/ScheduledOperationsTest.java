package org.gridmarket.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.Operation.PublishSupply;
import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.junit.jupiter.api.Test;

class ScheduledOperationsTest {
    private static SlotSupply createSlot(long startMillis, int price) {
        return new SlotSupply(startMillis, List.of(new Tranche(price, 1000)));
    }

    private static List<Operation.OnMarket> coalesce(List<? extends Operation.OnMarket> operations, long fromMillis) {
        return ScheduledOperations.coalesceRows(
                operations.stream()
                        .map(operation -> new TimedOperation(0, operation))
                        .toList(),
                fromMillis);
    }

    @Test
    void keepsTheLatestSupplyOfEachSlotThatHasNotClosedWithItsIssueTime() {
        List<PublishSupply> rows = List.of(
                new PublishSupply("gsp", List.of(createSlot(0, 1), createSlot(10, 1), createSlot(20, 1)), 1),
                new PublishSupply("gsp", List.of(createSlot(20, 2)), 2));

        assertThat(coalesce(rows, 10))
                .containsExactly(new PublishSupply("gsp", List.of(createSlot(10, 1)), 1), rows.get(1));
    }

    @Test
    void omitsLimitsThatHaveEndedOrAreWhollyReplaced() {
        List<SetLimit> rows = List.of(
                new SetLimit("feeder", 0, 40, 1, 1, new FileRow(7, 1)),
                new SetLimit("feeder", 12, 18, 0, 0, new FileRow(7, 2)),
                new SetLimit("feeder", 10, 20, 2, 2, new FileRow(7, 3)),
                new SetLimit("feeder", 0, 10, 3, 3, new FileRow(7, 4)));

        assertThat(coalesce(rows, 10)).containsExactly(rows.get(0), rows.get(2));
    }

    @Test
    void splitsSupplyThatWouldNotFitInOneMessage() {
        List<Tranche> tranches = Collections.nCopies(InputBounds.MAX_TRANCHES_PER_SLOT, new Tranche(1, 1000));
        List<SlotSupply> slots = LongStream.range(0, 60 * 48)
                .mapToObj(start -> new SlotSupply(start, tranches))
                .toList();

        assertThat(coalesce(
                        slots.stream()
                                .map(slot -> new PublishSupply("gsp", List.of(slot)))
                                .toList(),
                        0))
                .map(operation -> ((PublishSupply) operation).slots())
                .allSatisfy(part -> assertThat(part.size() * tranches.size()).isLessThanOrEqualTo(100_000))
                .flatMap(part -> part)
                .isEqualTo(slots);
    }
}
