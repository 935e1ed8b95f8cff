package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.core.fixture.TestOrder.buy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.GridBuilder;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.fixture.TestOrder;
import org.gridmarket.core.market.MarketShard;
import org.junit.jupiter.api.Test;

class HerdingTest {
    private static final int FEEDER_COUNT = Integer.getInteger("feederCount", 100);
    private static final int TICKS_PER_SECOND = 1000 / MarketShard.TICK_MILLIS;

    private final RandomChoices random = new RandomChoices(1);
    private final TestGrid grid = createGrid();
    private final List<String> deviceIds = grid.listDeviceIds();

    private static TestGrid createGrid() {
        GridBuilder builder = new GridBuilder()
                .useDefaultPolicy()
                .addNode("gsp", null, 30_000L * FEEDER_COUNT)
                .addNode("substation", "gsp", 20_000L * FEEDER_COUNT)
                .assignShard("substation", 1);
        for (int index = 0; index < FEEDER_COUNT; index++) {
            String feederId = "feeder-" + index;
            builder.addNode(feederId, "substation", 50_000)
                    .assignShard(feederId, 2 + index % 2)
                    .addDevices(
                            feederId,
                            IntStream.range(0, 10)
                                    .mapToObj(device -> feederId + "-" + device)
                                    .toArray(String[]::new));
        }
        return builder.build();
    }

    /** Each child and the root send at most one message per tick on each link. */
    @Test
    void messagesIntoEachParentStayWithinFixedBoundWhenTrafficRisesTenfold() {
        deviceIds.forEach(deviceId -> grid.place(deviceId, drawOrder()));
        grid.runPriceRounds();

        for (int ratePerHundredFeeders : new int[] {40, 40, 400, 400, 4000, 4000}) {
            int commandsPerSecond = ratePerHundredFeeders * FEEDER_COUNT / 100;
            Map<String, Integer> countsByRecipientId = countMessagesForOneSecond(commandsPerSecond);

            System.out.printf(
                    "%d commands/s: %d messages/s into the substation, %d into the gsp%n",
                    commandsPerSecond, countsByRecipientId.get("substation"), countsByRecipientId.get("gsp"));
            assertThat(countsByRecipientId.get("substation"))
                    .isBetween(FEEDER_COUNT, (FEEDER_COUNT + 1) * TICKS_PER_SECOND);
            assertThat(countsByRecipientId.get("gsp")).isBetween(1, TICKS_PER_SECOND);
        }
        grid.finishAudit();
    }

    private Map<String, Integer> countMessagesForOneSecond(int commandCount) {
        Map<String, Integer> countsByRecipientId = new HashMap<>();
        grid.getNetwork().setPolicy(message -> {
            countsByRecipientId.merge(message.recipientId(), 1, Integer::sum);
            return List.of(0);
        });
        for (int command = 1; command <= commandCount; command++) {
            grid.amend(random.chooseElement(deviceIds), drawOrder());
            if (command % (commandCount / TICKS_PER_SECOND) == 0) {
                grid.runTicks(1);
            }
        }
        return countsByRecipientId;
    }

    private TestOrder drawOrder() {
        return buy(random.drawInt(1000, 15_000)).withSlots(random.drawInt(0, 3), random.drawInt(3, 8));
    }
}
