package org.gridmarket.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.OrderProto;
import org.junit.jupiter.api.Test;

class EventCodecTest {
    @Property(seed = "1", tries = 300)
    void decodesWhatItEncodes(@ForAll long seed) {
        SampleEvent event = SampleEvent.draw(new SplittableRandom(seed));

        assertThat(SampleEvent.listFields(DecodedEvent.decode(encodeEvent(event))))
                .isEqualTo(SampleEvent.listFields(event));
    }

    @Property(seed = "2", tries = 200)
    void writesTheSameBytesAsTheGeneratedClass(@ForAll long seed) throws IOException {
        SampleEvent event = SampleEvent.draw(new SplittableRandom(seed));

        OrderProto.DeviceEvent message = OrderProto.DeviceEvent.parseFrom(encodeEvent(event));

        assertThat(message.getUnknownFields().asMap()).isEmpty();
        assertThat(message.getFilledWh()).isEqualTo(event.getFilledWh());
        assertThat(message.getTimeMillis()).isEqualTo(event.getTimeMillis());
        assertThat(message.toByteArray()).isEqualTo(encodeEvent(event).toByteArray());
    }

    @Test
    void packsColumnsAsTheSchemaDocuments() throws IOException {
        OrderProto.DeviceEvent message = OrderProto.DeviceEvent.parseFrom(encodeEvent(createDecision(2)));

        assertThat(message.getCommandList()).containsExactly(1L + (1 << 2) + (2 << 4), 3L, 35_000L, 7000L, 26L << 2);
        assertThat(message.getChangesList()).containsExactly(0b11100L, 12L << 2, 1L << 2, 7000L, 8000L, 0L, 300L);
    }

    @Test
    void encodesADecisionWithTenChangesInUnder100Bytes() {
        assertThat(encodeEvent(createDecision(10)).size()).isLessThan(100);
    }

    @Test
    void readsSingleFields() {
        byte[] bytes = encodeEvent(createDecision(2)).toByteArray();

        assertThat(EventFields.readDeviceId(bytes, 0, bytes.length)).isEqualTo("d1234567");
        assertThat(EventFields.readFeederId(bytes, 0, bytes.length)).isEqualTo("f1234");
        assertThat(EventFields.readSequence(bytes, 0, bytes.length)).isEqualTo(17);
        assertThat(EventFields.readCommandSequence(bytes, 0, bytes.length)).isEqualTo(3);
    }

    @Test
    void carriesPositionsInConsecutiveBatches() throws IOException {
        byte[] bytes = encodeEvent(createDecision(2)).toByteArray();
        EventBatchWriter writer = new EventBatchWriter(HistoryEpochs.INITIAL);
        for (long position : List.of(0L, 1L << 40)) {
            writer.add(position, bytes, 0, bytes.length);
            writer.add(position + 90, bytes, 0, bytes.length);
            EventBatch batch = writer.finish().build();

            assertThat(DecodedEvent.decodeBatch(batch))
                    .extracting(DecodedEvent::getPosition)
                    .containsExactly(position, position + 90);
            assertThat(OrderProto.DeviceEventList.parseFrom(batch.getEvents()).getEventsCount())
                    .isEqualTo(2);
        }
    }

    private static SampleEvent createDecision(int changeCount) {
        long deadlineMillis = SampleEvent.EVENING_MILLIS + 26 * SampleEvent.SLOT_MILLIS;
        OrderTerms terms = new OrderTerms(
                Side.BUY, 35_000, 0, deadlineMillis, 7000, ServiceLevel.SILVER, OrderTerms.NO_LIMIT_PRICE);
        List<SampleEvent.Change> changes = new ArrayList<>();
        for (int index = 0; index < changeCount; index++) {
            long startMillis = SampleEvent.EVENING_MILLIS + (12 + index) * SampleEvent.SLOT_MILLIS;
            changes.add(new SampleEvent.Change(
                    FillKind.FILL,
                    startMillis,
                    startMillis + SampleEvent.SLOT_MILLIS,
                    7000,
                    3500,
                    3500L * (8000 + 300 * index),
                    0));
        }
        Command command = new Command("d1234567", 3, Action.PLACE, "o1", terms, Command.NO_QUOTE);
        return new SampleEvent(SampleEvent.EVENING_MILLIS + 12_345, command, 35_000, 0, 0, null, changes);
    }

    private static ByteString encodeEvent(DeviceEvent event) {
        EventEncoder encoder = new EventEncoder();
        int length = encoder.encode(event);
        return ByteString.copyFrom(encoder.getBytes(), 0, length);
    }
}
