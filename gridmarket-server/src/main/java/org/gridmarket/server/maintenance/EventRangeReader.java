package org.gridmarket.server.maintenance;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.EventFields;
import org.gridmarket.protocol.control.EventRange;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.Departure;
import org.gridmarket.protocol.v1.log.MoveRecord;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.history.HistoryReader;
import org.gridmarket.shard.history.RecordKind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the events that a recovered shard has lost from the copies that their markets' moves made. A move keeps the order of a market's
 * events and records their number, so they are counted backward from the last move. Expired events then do not matter.
 */
final class EventRangeReader {
    /** Leaves room in a log entry for the ledger rows of a plan, and for its other inputs. */
    static final int MAX_EVENT_BYTES = 4 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(EventRangeReader.class);

    /** @param positions those of the market's last events before {@code lastDeparture}, from the start of {@code range} on */
    private record Search(EventRange range, Departure lastDeparture, LongArrayFIFOQueue positions) {
        long countRequiredEvents() {
            return lastDeparture.getEventCount() - range.getFromCount();
        }
    }

    private final ShardState state;
    private final HistoryReader reader;
    private final ListMultimap<String, Search> searchesByMarketId = ArrayListMultimap.create();
    private final List<Search> finishedSearches = new ArrayList<>();
    private long resultBytes;

    private EventRangeReader(ShardState state, HistoryReader reader) {
        this.state = state;
        this.reader = reader;
    }

    /** Omits a range of which an event has expired. The others get their events in the order of {@code ranges}, up to {@link #MAX_EVENT_BYTES} in all. */
    static List<EventRange> readRanges(ShardState state, List<EventRange> ranges) {
        try (HistoryReader reader = HistoryReader.createSequential(state.getHistory())) {
            return new EventRangeReader(state, reader).scanHistory(ranges);
        } catch (IOException exception) {
            LOGGER.warn("Cannot read the events that a recovered shard has lost", exception);
            return List.of();
        }
    }

    private List<EventRange> scanHistory(List<EventRange> ranges) throws IOException {
        long position = Long.MAX_VALUE;
        for (EventRange range : ranges) {
            String marketId = range.getMarketId();
            List<Departure> departures = state.query(view -> view.handoff().listDepartures(marketId));
            Departure lastDeparture = departures.get(departures.size() - 1);
            searchesByMarketId.put(marketId, new Search(range, lastDeparture, new LongArrayFIFOQueue()));
            position = Math.min(position, getStartPosition(marketId));
        }

        position = Math.max(position, state.getHistory().getRetainedPosition());
        while (!searchesByMarketId.isEmpty() && position < state.getHistory().getEndPosition()) {
            reader.seek(position);
            long nextPosition = reader.getNextPosition();
            if (reader.getKind().isEvent()) {
                addEvent(position);
            } else if (reader.getKind() == RecordKind.MOVE) {
                finishSearches(reader.parsePayload(MoveRecord.parser()).getMove());
            }
            position = nextPosition;
        }
        finishedSearches.sort(Comparator.comparingInt(search -> ranges.indexOf(search.range())));
        List<EventRange> results = new ArrayList<>();
        for (Search search : finishedSearches) {
            readEvents(search).ifPresent(results::add);
        }
        return results;
    }

    /** Earlier records of the market are duplicates from another stay. */
    private long getStartPosition(String marketId) {
        return state.getImportedMarkets().getArrival(marketId).getStartPosition();
    }

    private void addEvent(long position) {
        String marketId =
                EventFields.readFeederId(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
        for (Search search :
                position >= getStartPosition(marketId) ? searchesByMarketId.get(marketId) : List.<Search>of()) {
            search.positions().enqueue(position);
            if (search.positions().size() > search.countRequiredEvents()) {
                search.positions().dequeueLong();
            }
        }
    }

    private void finishSearches(MarketMove move) {
        for (String marketId : move.getMarketIdsList()) {
            if (searchesByMarketId.get(marketId).stream()
                    .anyMatch(search -> search.lastDeparture().getMoveId() == move.getId())) {
                finishedSearches.addAll(searchesByMarketId.removeAll(marketId));
            }
        }
    }

    private Optional<EventRange> readEvents(Search search) throws IOException {
        if (search.positions().size() < search.countRequiredEvents()) {
            return Optional.empty();
        }
        EventRange.Builder range = search.range().toBuilder();
        long expiredBeforeMillis = state.readExpiredBeforeMillis();
        long totalBytes = resultBytes;
        for (long count = range.getFromCount(); count < range.getToCount() && totalBytes < MAX_EVENT_BYTES; count++) {
            reader.seek(search.positions().dequeueLong());
            DecodedEvent event =
                    DecodedEvent.decode(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
            if (event.getTimeMillis() < expiredBeforeMillis) {
                return Optional.empty();
            }
            totalBytes += reader.getPayloadLength();
            range.addEvents(
                    ByteString.copyFrom(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength()));
        }
        resultBytes = totalBytes;
        return Optional.of(range.build());
    }
}
