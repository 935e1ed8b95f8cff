package org.gridmarket.shard.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.DeviceStatement;
import org.gridmarket.protocol.v1.DeviceStatement.Line;
import org.gridmarket.protocol.v1.log.Arrival;
import org.gridmarket.protocol.v1.log.StatementBlock;
import org.gridmarket.shard.columns.ColumnBlock;
import org.gridmarket.shard.columns.EventColumns;
import org.jspecify.annotations.Nullable;

/**
 * Computes one device's statement from its retained events and its feeder's {@link StatementBlock}s. After a move they
 * may overlap, so each event counts once by its sequence.
 */
public final class StatementReader {
    private static final int MAX_EVENT_COUNT = 500_000;
    private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);
    /** The longest horizon, plus the slot in which it ends. */
    private static final long MAX_LEAD_MILLIS = (Parameter.HORIZON_HOURS.getMaximum() + 1) * HOUR_MILLIS;

    private final History history;
    private final DeviceDetail device;
    private final long fromMillis;
    private final long toMillis;
    private final DeviceScope scope;
    private final Map<Long, Entry> entriesBySequence = new TreeMap<>();

    /** One event, with the sum of its changes in the period if it has any. */
    private record Entry(
            String orderId, boolean startsOrder, @Nullable Line line) {}

    /** @param scope selects each event by the device's owner at its time */
    public StatementReader(History history, DeviceDetail device, long fromMillis, long toMillis, DeviceScope scope) {
        this.scope = scope;
        this.history = history;
        this.device = device;
        this.fromMillis = fromMillis;
        this.toMillis = toMillis;
    }

    /** Returns a time before which every change starts of the events emitted before {@code emittedBeforeMillis}. */
    public static long computeChangesEndMillis(long emittedBeforeMillis) {
        return emittedBeforeMillis - emittedBeforeMillis % HOUR_MILLIS + MAX_LEAD_MILLIS;
    }

    /** Returns the time from which every change is in a retained event or a statement block. */
    public static long readCompleteFromMillis(History history, long missingBeforeMillis) throws IOException {
        long expiredBeforeMillis = Math.max(missingBeforeMillis, history.readStatementsExpiredBeforeMillis());
        return expiredBeforeMillis == 0 ? 0 : computeChangesEndMillis(expiredBeforeMillis);
    }

    /**
     * Reads from new to old, so that a concurrent compaction can only move events to a source that is still to be read.
     *
     * @param arrival the feeder's last arrival on this shard
     * @param missingBeforeMillis the time before which the sources of moves lacked statement blocks, or 0
     */
    public DeviceStatement readStatement(Arrival arrival, long missingBeforeMillis) throws IOException {
        DeviceStatement.Builder statement = DeviceStatement.newBuilder();
        if (!readRetainedEvents()) {
            readCopiedBlocks(arrival.getLastBlockPosition());
            readStatementFiles(arrival.getStartPosition());
            statement.setCompleteFromMillis(readCompleteFromMillis(history, missingBeforeMillis));
        }
        if (statement.getCompleteFromMillis() <= fromMillis) {
            statement.addAllLines(sumByOrder());
        }
        return statement.build();
    }

    /** Returns whether they cover the period. */
    private boolean readRetainedEvents() throws IOException {
        long unreadCount = device.lastEventSequence();
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            for (long position = device.lastPosition();
                    seekUnexpired(reader, position);
                    position = reader.getPreviousPosition()) {
                DecodedEvent event =
                        DecodedEvent.decode(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
                if (computeChangesEndMillis(event.getTimeMillis() + 1) <= fromMillis) {
                    return true;
                }
                addEvent(event);
                unreadCount--;
            }
        }
        return unreadCount == 0;
    }

    private void readCopiedBlocks(long lastPosition) throws IOException {
        try (HistoryReader reader = HistoryReader.createRandom(history)) {
            for (long position = lastPosition;
                    seekUnexpired(reader, position);
                    position = reader.getPreviousPosition()) {
                addBlock(reader.parsePayload(StatementBlock.parser()));
            }
        }
    }

    private boolean seekUnexpired(HistoryReader reader, long position) throws IOException {
        if (position < history.getRetainedPosition()) {
            return false;
        }
        try {
            reader.seek(position);
            return true;
        } catch (ExpiredEventsException exception) {
            return false;
        }
    }

    private void readStatementFiles(long startPosition) throws IOException {
        for (History.Segment segment : history.listSegments()) {
            if (segment.form() == History.Form.COMPACTED
                    && segment.endPosition() > startPosition
                    && computeChangesEndMillis(history.readEmittedBeforeMillis(segment.endPosition())) > fromMillis) {
                StatementFile file = StatementFile.open(history, segment);
                List<String> feederIds = file.listFeederIds();
                for (int blockIndex = 0; blockIndex < feederIds.size(); blockIndex++) {
                    if (feederIds.get(blockIndex).equals(device.device().feederId())) {
                        addBlock(file.readBlock(blockIndex));
                    }
                }
            }
        }
    }

    private void addBlock(StatementBlock block) {
        EventColumns events =
                new EventColumns(ColumnBlock.createReader(block.getColumns().toByteArray()));
        for (int index = 0; index < block.getEventCount(); index++) {
            int length = events.readEvent();
            if (EventFields.readDeviceId(events.getBytes(), 0, length)
                    .equals(device.device().id())) {
                addEvent(DecodedEvent.decode(events.getBytes(), 0, length));
            }
        }
    }

    private void addEvent(DeviceEvent event) {
        if (!scope.contains(event.getDeviceId(), event.getAggregatorId())) {
            return;
        }
        Line line = null;
        for (int index = 0; index < event.getChangeCount(); index++) {
            if (event.getChangeStartMillis(index) >= fromMillis && event.getChangeStartMillis(index) < toMillis) {
                line = line == null ? createLine(event, index) : addLines(line, createLine(event, index));
            }
        }
        boolean startsOrder = event.getType() == EventType.ACCEPTED;
        if (startsOrder || line != null) {
            entriesBySequence.put(event.getSequence(), new Entry(event.getOrderId(), startsOrder, line));
        }
        if (entriesBySequence.size() > MAX_EVENT_COUNT) {
            throw new InvalidInputException("the statement of device '" + event.getDeviceId() + "' needs more than "
                    + MAX_EVENT_COUNT + " events; request a shorter period");
        }
    }

    private List<Line> sumByOrder() {
        List<Line> lines = new ArrayList<>();
        Map<String, Integer> indexesByOrderId = new HashMap<>();
        for (Entry entry : entriesBySequence.values()) {
            if (entry.startsOrder()) {
                // A device may reuse the id of a settled order.
                indexesByOrderId.remove(entry.orderId());
            }
            Line line = entry.line();
            if (line != null) {
                Integer index = indexesByOrderId.putIfAbsent(entry.orderId(), lines.size());
                if (index == null) {
                    lines.add(line);
                } else {
                    lines.set(index, addLines(lines.get(index), line));
                }
            }
        }
        return lines;
    }

    private static Line createLine(DeviceEvent event, int changeIndex) {
        long energyWh = event.getChangeEnergyWh(changeIndex);
        return Line.newBuilder()
                .setOrderId(event.getOrderId())
                .setStartMillis(event.getChangeStartMillis(changeIndex))
                .setEndMillis(event.getChangeEndMillis(changeIndex))
                .setEnergyWh(energyWh)
                .setCurtailedWh(event.getChangeKind(changeIndex) == FillKind.CURTAILMENT ? Math.abs(energyWh) : 0)
                .setAmount(event.getChangeAmount(changeIndex))
                .setReleaseMargin(event.getChangeReleaseMargin(changeIndex))
                .build();
    }

    private static Line addLines(Line first, Line second) {
        return first.toBuilder()
                .setStartMillis(Math.min(first.getStartMillis(), second.getStartMillis()))
                .setEndMillis(Math.max(first.getEndMillis(), second.getEndMillis()))
                .setEnergyWh(first.getEnergyWh() + second.getEnergyWh())
                .setCurtailedWh(first.getCurtailedWh() + second.getCurtailedWh())
                .setAmount(Math.addExact(first.getAmount(), second.getAmount()))
                .setReleaseMargin(Math.addExact(first.getReleaseMargin(), second.getReleaseMargin()))
                .build();
    }
}
