package org.gridmarket.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.protocol.v1.OrderProto;
import org.junit.jupiter.api.Test;

class CommandBatchTest {
    private static final OrderProto.Command PLACE = OrderProto.Command.newBuilder()
            .setDeviceId("d1234567")
            .setSequence(2)
            .setAction(OrderProto.Action.ACTION_PLACE)
            .setOrderId("o1")
            .setSide(OrderProto.Side.SIDE_SELL)
            .setEnergyWh(30_000)
            .setEarliestStartOffsetMillis(-5000)
            .setDeadlineOffsetMillis(0)
            .setMaxPowerWatts(7000)
            .setServiceLevel(OrderProto.ServiceLevel.SERVICE_LEVEL_BRONZE)
            .setLimitPrice(0)
            .setQuoteVersion(9)
            .build();
    private static final Command EXPECTED = new Command(
            "d1234567",
            2,
            Action.PLACE,
            "o1",
            new OrderTerms(
                    Side.SELL,
                    30_000,
                    SampleEvent.EVENING_MILLIS - 5000,
                    SampleEvent.EVENING_MILLIS,
                    7000,
                    ServiceLevel.BRONZE,
                    0),
            9);

    @Property(seed = "1", tries = 200)
    void readsWhatItWritesAlsoAfterTheGeneratedClassRewritesIt(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        List<Command> commands = Stream.generate(() -> SampleEvent.drawCommand(random))
                .limit(random.nextInt(20))
                .toList();

        ByteString bytes = CommandBatchWriter.encode(commands);

        assertThat(readAll(bytes)).isEqualTo(commands);
        assertThat(readAll(OrderProto.CommandBatch.parseFrom(bytes).toByteString()))
                .isEqualTo(commands);
    }

    @Test
    void writesWhatTheGeneratedClassReads() throws IOException {
        assertThat(OrderProto.CommandBatch.parseFrom(CommandBatchWriter.encode(List.of(EXPECTED))))
                .isEqualTo(createBatch(List.of(PLACE)));
    }

    @Test
    void failsAMalformedCommandAlone() {
        List<Object> outcomes = readAll(createBatch(List.of(
                        PLACE.toBuilder().setEnergyWh(-1).build(),
                        PLACE.toBuilder().clearDeadlineOffsetMillis().build(),
                        PLACE.toBuilder().setSideValue(7).build(),
                        PLACE.toBuilder()
                                .setAction(OrderProto.Action.ACTION_CANCEL)
                                .build(),
                        OrderProto.Command.getDefaultInstance(),
                        PLACE))
                .toByteString());

        assertThat(outcomes)
                .containsExactly(
                        "energy -0.001 kWh is outside the range 0.001 to 1000000 kWh",
                        "deadline is missing",
                        "side 7 is unknown",
                        "a cancel takes no order terms",
                        "action is missing",
                        EXPECTED);
    }

    @Test
    void survivesEveryCorruptionOfOneByteInsideACommand() {
        byte[] original = CommandBatchWriter.encode(List.of(EXPECTED, EXPECTED)).toByteArray();
        Set<Object> firstOutcomes = new HashSet<>();
        for (int offset = 2; offset < 2 + PLACE.getSerializedSize(); offset++) {
            for (int value = 0; value < 256; value++) {
                byte[] bytes = original.clone();
                bytes[offset] = (byte) value;

                List<Object> outcomes = readAll(ByteString.copyFrom(bytes));

                assertThat(outcomes.get(1)).isEqualTo(EXPECTED);
                firstOutcomes.add(outcomes.get(0));
            }
        }
        assertThat(firstOutcomes).contains("protobuf field 1 is not valid UTF-8");
    }

    @Test
    void rejectsBrokenFramingAndOversizedBatches() {
        ByteString truncated = CommandBatchWriter.encode(List.of(EXPECTED)).substring(0, 10);
        ByteString oversized =
                CommandBatchWriter.encode(Collections.nCopies(WireLimits.MAX_BATCH_COMMANDS + 1, EXPECTED));

        assertThatThrownBy(() -> new CommandBatchReader(truncated))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("only 8 bytes remain");
        assertThatThrownBy(() -> new CommandBatchReader(oversized))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("4097");
    }

    private static OrderProto.CommandBatch createBatch(List<OrderProto.Command> commands) {
        return OrderProto.CommandBatch.newBuilder()
                .setBaseMillis(SampleEvent.EVENING_MILLIS)
                .addAllCommands(commands)
                .build();
    }

    /** Returns each command, or the message with which it failed. */
    private static List<Object> readAll(ByteString bytes) {
        CommandBatchReader reader = new CommandBatchReader(bytes);
        List<Object> outcomes = new ArrayList<>();
        for (int index = 0; index < reader.getCount(); index++) {
            try {
                outcomes.add(reader.readNext());
            } catch (InvalidInputException exception) {
                outcomes.add(exception.getMessage());
            }
        }
        return outcomes;
    }
}
