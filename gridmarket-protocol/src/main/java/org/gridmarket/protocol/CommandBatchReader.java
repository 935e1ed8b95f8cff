package org.gridmarket.protocol;

import static org.gridmarket.protocol.v1.OrderProto.Command.ACTION_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.DEADLINE_OFFSET_MILLIS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.DEVICE_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.EARLIEST_START_OFFSET_MILLIS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.ENERGY_WH_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.LIMIT_PRICE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.MAX_POWER_WATTS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.MIN_POWER_WATTS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.ORDER_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.QUOTE_VERSION_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.REQUIRED_OWNER_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.SEQUENCE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.SERVICE_LEVEL_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.SIDE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.SUBMISSION_ID_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.protocol.v1.OrderProto;
import org.jspecify.annotations.Nullable;

/**
 * Reads an encoded {@code CommandBatch}. The constructor checks only the batch's framing and size, so a malformed
 * command fails alone, in {@link #readNext}.
 */
public final class CommandBatchReader {
    private final WireReader batch;
    private final long baseMillis;
    private final int count;

    /** Throws {@link InvalidInputException} if the framing is broken or the batch is over a {@link WireLimits} bound. */
    public CommandBatchReader(byte[] bytes, int offset, int length) {
        InputBounds.checkRange("batch size in bytes", length, 0, WireLimits.MAX_BATCH_BYTES);
        long base = 0;
        int commandCount = 0;
        for (WireReader scan = new WireReader(bytes, offset, length); scan.hasRemaining(); ) {
            switch (scan.readFieldNumber()) {
                case OrderProto.CommandBatch.BASE_MILLIS_FIELD_NUMBER -> base = scan.readVarintField();
                case OrderProto.CommandBatch.COMMANDS_FIELD_NUMBER -> {
                    scan.readNestedField();
                    commandCount++;
                }
                default -> scan.skipField();
            }
        }
        InputBounds.checkRange("command count of a batch", commandCount, 0, WireLimits.MAX_BATCH_COMMANDS);
        InputBounds.checkTime("base_millis", base);
        batch = new WireReader(bytes, offset, length);
        baseMillis = base;
        count = commandCount;
    }

    public CommandBatchReader(ByteString bytes) {
        this(bytes.toByteArray(), 0, bytes.size());
    }

    /** Returns the number of commands, malformed ones included. */
    public int getCount() {
        return count;
    }

    /** Returns whether a command that has not been read yet may name a quote. It decodes no values. */
    public boolean hasQuoteVersion() {
        for (WireReader scan = batch.duplicate(); scan.seekField(OrderProto.CommandBatch.COMMANDS_FIELD_NUMBER); ) {
            try {
                if (scan.readNestedField().seekField(QUOTE_VERSION_FIELD_NUMBER)) {
                    return true;
                }
            } catch (InvalidInputException malformed) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the next command. Call it {@link #getCount} times.
     *
     * @throws InvalidInputException if the command is malformed; the reader has then moved past it
     */
    public Command readNext() {
        return readNext(null);
    }

    /** As {@link #readNext()}. A {@code requiredOwner} that is not null replaces the command's. */
    public Command readNext(@Nullable String requiredOwner) {
        if (!batch.seekField(OrderProto.CommandBatch.COMMANDS_FIELD_NUMBER)) {
            throw new IllegalStateException("all " + count + " commands of the batch have been read");
        }
        return readCommand(batch.readNestedField(), requiredOwner);
    }

    private Command readCommand(WireReader reader, @Nullable String requiredOwner) {
        String ownerOfCommand = null;
        String deviceId = "";
        String orderId = "";
        long sequence = 0;
        long actionNumber = 0;
        long quoteVersion = 0;
        long submissionId = 0;
        TermFields terms = new TermFields();
        while (reader.hasRemaining()) {
            switch (reader.readFieldNumber()) {
                case DEVICE_ID_FIELD_NUMBER -> deviceId = reader.readStringField();
                case SEQUENCE_FIELD_NUMBER -> sequence = reader.readVarintField();
                case ACTION_FIELD_NUMBER -> actionNumber = reader.readVarintField();
                case ORDER_ID_FIELD_NUMBER -> orderId = reader.readStringField();
                case QUOTE_VERSION_FIELD_NUMBER -> quoteVersion = reader.readVarintField();
                case SUBMISSION_ID_FIELD_NUMBER -> submissionId = reader.readVarintField();
                case SIDE_FIELD_NUMBER -> terms.side = reader.readVarintField();
                case ENERGY_WH_FIELD_NUMBER -> terms.energyWh = reader.readVarintField();
                case EARLIEST_START_OFFSET_MILLIS_FIELD_NUMBER ->
                    terms.startMillis = baseMillis + reader.readSignedField();
                case DEADLINE_OFFSET_MILLIS_FIELD_NUMBER ->
                    terms.deadlineMillis = baseMillis + reader.readSignedField();
                case MAX_POWER_WATTS_FIELD_NUMBER -> terms.maxPowerWatts = reader.readVarintField();
                case MIN_POWER_WATTS_FIELD_NUMBER -> terms.minPowerWatts = reader.readVarintField();
                case SERVICE_LEVEL_FIELD_NUMBER -> terms.serviceLevel = reader.readVarintField();
                case LIMIT_PRICE_FIELD_NUMBER ->
                    terms.limitPrice = InputBounds.checkPrice("limit price", reader.readSignedField());
                case REQUIRED_OWNER_FIELD_NUMBER -> ownerOfCommand = reader.readStringField();
                default -> reader.skipField();
            }
        }
        Action action = EnumCodec.ACTION.decode(actionNumber);
        return new Command(
                deviceId,
                sequence,
                action,
                orderId,
                terms.isEmpty() ? null : terms.toTerms(),
                quoteVersion,
                submissionId,
                requiredOwner == null ? ownerOfCommand : requiredOwner);
    }

    /** The fields of {@link OrderTerms} before validation. */
    private static final class TermFields {
        long side;
        long energyWh;
        long startMillis;
        long deadlineMillis;
        long maxPowerWatts;
        long minPowerWatts = OrderTerms.DEVICE_MIN_POWER;
        long serviceLevel;
        int limitPrice = OrderTerms.NO_LIMIT_PRICE;

        boolean isEmpty() {
            return (side | energyWh | startMillis | deadlineMillis | maxPowerWatts | serviceLevel) == 0
                    && limitPrice == OrderTerms.NO_LIMIT_PRICE
                    && minPowerWatts == OrderTerms.DEVICE_MIN_POWER;
        }

        OrderTerms toTerms() {
            if (deadlineMillis == 0) {
                throw new InvalidInputException("deadline is missing");
            }
            return new OrderTerms(
                    EnumCodec.SIDE.decode(side),
                    energyWh,
                    startMillis,
                    deadlineMillis,
                    maxPowerWatts,
                    EnumCodec.SERVICE_LEVEL.decode(serviceLevel),
                    limitPrice,
                    minPowerWatts);
        }
    }
}
