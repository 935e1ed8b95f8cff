package org.gridmarket.faultcheck.history;

import java.util.List;
import java.util.Map;
import org.gridmarket.client.Charge;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventPage;
import org.gridmarket.client.Settlement;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.DecodedEvent;
import org.jspecify.annotations.Nullable;

/**
 * Something that a client sent or received. A request is recorded before it is sent and a response after it arrives, so
 * the order of the record is a real-time order.
 */
public sealed interface Observation {
    /** Why a command is sent, which determines the only correct result. */
    enum Intent {
        /** The device's next command. */
        NEW,
        /** A command whose decision has already arrived. */
        REPEAT,
        /** The sequence of a decided command, with another payload. */
        CONFLICT,
        /** A sequence that the device never reaches. */
        GAP
    }

    record CommandSent(Intent intent, String feederId, Command command, long nanos) implements Observation {}

    record CommandAnswered(CommandSent request, CommandResult result, long nanos) implements Observation {}

    /** An event from the subscription that stays open through all faults. */
    record EventDelivered(int shardId, DecodedEvent event) implements Observation {}

    /** An aggregator has subscribed, through a gateway, to all events of its devices. */
    record FeedOpened(List<String> deviceIdPrefixes) implements Observation {}

    /** An event from the aggregator's feed, which also stays open through all faults. */
    record EventRelayed(DecodedEvent event) implements Observation {}

    /** Aggregators with ids take turns to own {@code deviceId}. */
    record TransfersStarted(String deviceId) implements Observation {}

    /** An event from the feed of one of them. */
    record OwnerEventDelivered(String aggregatorId, DecodedEvent event) implements Observation {}

    /** The result of a command that an aggregator sent after its transfer was complete. */
    record FormerOwnerAnswered(CommandResult result) implements Observation {}

    /** The token of {@code call} does not permit it. {@code failure} is null if it got another answer than an error. */
    record ForbiddenCallAnswered(String call, @Nullable Throwable failure) implements Observation {}
    /** An event from the aggregator's second feed, on the gateway stream for other languages. */
    record EventStreamed(DecodedEvent event) implements Observation {}

    /** That feed has opened. */
    record StreamOpened() implements Observation {}

    /** An event from a second reading of the retained history, after the last fault. */
    record EventRedelivered(DecodedEvent event) implements Observation {}

    /** A device has at most one such request in progress. */
    record PageRequested(String deviceId, long afterSequence) implements Observation {}

    record PageReceived(PageRequested request, EventPage page) implements Observation {}

    /** At most one such request is in progress. */
    record OrdersRequested() implements Observation {}

    /** Every event before {@code positionsByShardId} has been delivered. */
    record OrdersReceived(List<DeviceDetail> devices, Map<Integer, Long> positionsByShardId) implements Observation {
        @Override
        public String toString() {
            return "OrdersReceived[" + devices.size() + " devices, " + positionsByShardId + "]";
        }
    }

    /** A read reported that the events up to {@code lastSequence} have expired. */
    record EventsExpired(String deviceId, long lastSequence, long nanos) implements Observation {}

    record QuoteReceived(Quote quote, long nanos) implements Observation {}

    /** The margins and base-load forecasts that the grid starts with. */
    record SettingsLoaded(Map<Setting, Long> values) implements Observation {}

    record FeederRequested(NetworkNode node) implements Observation {}

    record SwitchRequested(String feederId, String parentId) implements Observation {}

    /** What the end of an operator's call says about its change. */
    enum Outcome {
        ACKNOWLEDGED,
        /** The change never executes. */
        REFUSED,
        /** The change may have executed, or may still execute. */
        UNKNOWN
    }

    /** One attempt at an operator's change, through {@code nodeId}. Ids start at 1, and are not sent. */
    record ChangeSent(long id, String nodeId, String path, Map<Setting, Long> values, long nanos)
            implements Observation {}

    /** The request of {@code call} has been written to an established connection. */
    record ChangeTransmitted(ChangeSent call, long nanos) implements Observation {}

    record ChangeEnded(ChangeSent call, Outcome outcome, String detail, long nanos) implements Observation {}

    record SettingsRead(Map<Setting, Long> values, long startNanos, long endNanos) implements Observation {}

    /**
     * The market of {@code read} reported no pending change, in the slot from {@code currentSlotMillis}. No shard's clock
     * had then passed {@code latestMillis}.
     */
    record ChangesEffective(SettingsRead read, long currentSlotMillis, long latestMillis) implements Observation {}

    /** Starts a check of the flows that are committed at this instant. */
    record FlowSampleStarted() implements Observation {}

    /** Every event that was committed at the last {@link FlowSampleStarted} has now been delivered. */
    record FlowSampleEnded() implements Observation {}

    /** {@code stored} is from a read that began after the market had acknowledged a measurement of {@code acknowledgedMillis}. */
    record MeasurementRead(
            String marketId,
            long acknowledgedMillis,
            @Nullable MeasuredFlow stored) implements Observation {}

    record MoveRequested(String marketId) implements Observation {}

    /** {@code error} is empty if the market moved. */
    record MoveEnded(String marketId, int sourceShardId, int destinationShardId, String error) implements Observation {}

    record SettlementRequested() implements Observation {}

    /** Every event that {@code settlement} covers has been delivered. */
    record SettlementReceived(Settlement settlement) implements Observation {}

    record ChargesReceived(List<Charge> charges) implements Observation {
        @Override
        public String toString() {
            return "ChargesReceived[" + charges.size() + " charges]";
        }
    }

    /** All charges and all events of the slots before {@code toMillis} have been received. */
    record InvoiceEnded(long toMillis) implements Observation {}

    /**
     * All subscriptions have passed every event that existed at {@link SettlementRequested}, when every shard's clock had
     * reached {@code marketMillis}.
     */
    record RunEnded(long marketMillis) implements Observation {}
}
