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
import java.util.List;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.protocol.v1.OrderProto;

/** Builds an encoded {@code CommandBatch}. It is reusable and not thread-safe. */
public final class CommandBatchWriter {
    private final WireWriter writer = new WireWriter();

    /** The first deadline in the batch, or 0 before there is one. */
    private long baseMillis;

    public static ByteString encode(List<Command> commands) {
        CommandBatchWriter batch = new CommandBatchWriter();
        commands.forEach(batch::add);
        return batch.finish();
    }

    public void add(Command command) {
        int contentOffset = writer.beginNested(OrderProto.CommandBatch.COMMANDS_FIELD_NUMBER);
        writer.writeStringField(DEVICE_ID_FIELD_NUMBER, command.deviceId());
        writer.writeVarintField(SEQUENCE_FIELD_NUMBER, command.sequence());
        writer.writeVarintField(ACTION_FIELD_NUMBER, EnumCodec.ACTION.encode(command.action()));
        writer.writeStringField(ORDER_ID_FIELD_NUMBER, command.orderId());
        OrderTerms terms = command.terms();
        if (terms != null) {
            writeTerms(terms);
        }
        writer.writeVarintField(QUOTE_VERSION_FIELD_NUMBER, command.quoteVersion());
        writer.writeVarintField(SUBMISSION_ID_FIELD_NUMBER, command.submissionId());
        if (command.requiredOwner() != null) {
            writer.writeStringField(REQUIRED_OWNER_FIELD_NUMBER, command.requiredOwner());
        }
        writer.endNested(contentOffset);
    }

    /** Returns the batch of the commands added so far, and starts an empty one. */
    public ByteString finish() {
        writer.writeVarintField(OrderProto.CommandBatch.BASE_MILLIS_FIELD_NUMBER, baseMillis);
        ByteString batch = writer.toByteString();
        writer.clear();
        baseMillis = 0;
        return batch;
    }

    private void writeTerms(OrderTerms terms) {
        if (baseMillis == 0) {
            baseMillis = terms.deadlineMillis();
        }
        writer.writeVarintField(SIDE_FIELD_NUMBER, EnumCodec.SIDE.encode(terms.side()));
        writer.writeVarintField(ENERGY_WH_FIELD_NUMBER, terms.energyWh());
        if (terms.earliestStartMillis() != 0) {
            writer.writeSignedField(
                    EARLIEST_START_OFFSET_MILLIS_FIELD_NUMBER, terms.earliestStartMillis() - baseMillis);
        }
        writer.writeSignedField(DEADLINE_OFFSET_MILLIS_FIELD_NUMBER, terms.deadlineMillis() - baseMillis);
        writer.writeVarintField(MAX_POWER_WATTS_FIELD_NUMBER, terms.maxPowerWatts());
        writer.writeVarintField(SERVICE_LEVEL_FIELD_NUMBER, EnumCodec.SERVICE_LEVEL.encode(terms.serviceLevel()));
        if (terms.hasMinPower()) {
            writer.writePresentVarintField(MIN_POWER_WATTS_FIELD_NUMBER, terms.minPowerWatts());
        }
        if (terms.hasLimitPrice()) {
            writer.writeSignedField(LIMIT_PRICE_FIELD_NUMBER, terms.limitPrice());
        }
    }
}
