package org.gridmarket.protocol;

import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.OrderProto;
import org.jspecify.annotations.Nullable;

/** Builds an {@link EventBatch} from events that are already encoded. It is reusable and not thread-safe. */
public final class EventBatchWriter {
    private final HistoryEpochs epochs;
    private final WireWriter writer = new WireWriter(0);

    /** Created with the first event, because most subscriptions have none in an entry. */
    private EventBatch.@Nullable Builder batch;

    private long previousPosition;

    public EventBatchWriter(HistoryEpochs epochs) {
        this.epochs = epochs;
    }

    /** Makes room for {@code byteCount} more bytes in one step. */
    public void reserveBytes(int byteCount) {
        writer.reserve(byteCount);
    }

    /** Appends the event in the given byte range, which lies at {@code historyOffset}. */
    public void add(long historyOffset, byte[] bytes, int offset, int length) {
        addAtPosition(epochs.toPosition(historyOffset), bytes, offset, length);
    }

    /** Appends an event of another batch, with its position. */
    public void add(DecodedEvent event) {
        event.addTo(this);
    }

    void addAtPosition(long position, byte[] bytes, int offset, int length) {
        writer.writeBytesField(OrderProto.DeviceEventList.EVENTS_FIELD_NUMBER, bytes, offset, length);
        getBatch().addPositionDeltas(position - previousPosition);
        previousPosition = position;
    }

    public int getEventCount() {
        return batch == null ? 0 : batch.getPositionDeltasCount();
    }

    public int getByteCount() {
        return writer.getLength();
    }

    /** Returns the events added so far, to which the caller may add a watermark, and starts an empty batch. */
    public EventBatch.Builder finish() {
        EventBatch.Builder finished = getBatch().setEvents(writer.toByteString());
        batch = null;
        writer.clear();
        previousPosition = 0;
        return finished;
    }

    private EventBatch.Builder getBatch() {
        if (batch == null) {
            batch = EventBatch.newBuilder();
        }
        return batch;
    }
}
