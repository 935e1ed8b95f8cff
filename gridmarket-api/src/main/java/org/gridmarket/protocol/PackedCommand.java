package org.gridmarket.protocol;

import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;

/** The packed field {@code DeviceEvent.command}, as {@code order.proto} defines it. */
final class PackedCommand {
    private static final int ENUM_MASK = 3;
    private static final int SIDE_SHIFT = 2;
    private static final int LEVEL_SHIFT = 4;
    private static final int HAS_START = 1 << 6;
    private static final int HAS_LIMIT_PRICE = 1 << 7;
    private static final int HAS_QUOTE = 1 << 8;
    private static final int HAS_MIN_POWER = 1 << 9;

    private PackedCommand() {}

    static void write(Command command, long originMillis, WireWriter writer) {
        int flags = computeFlags(command);
        writer.writeSigned(flags);
        writer.writeSigned(command.sequence());
        if ((flags & HAS_QUOTE) != 0) {
            writer.writeSigned(command.quoteVersion());
        }
        OrderTerms terms = command.terms();
        if (terms == null) {
            return;
        }
        writer.writeSigned(terms.energyWh());
        writer.writeSigned(terms.maxPowerWatts());
        writer.writeSigned(TimeSpans.encode(terms.deadlineMillis() - originMillis));
        if ((flags & HAS_START) != 0) {
            writer.writeSigned(TimeSpans.encode(terms.earliestStartMillis() - originMillis));
        }
        if ((flags & HAS_LIMIT_PRICE) != 0) {
            writer.writeSigned(terms.limitPrice());
        }
        if ((flags & HAS_MIN_POWER) != 0) {
            writer.writeSigned(terms.minPowerWatts());
        }
    }

    static Command read(WireReader reader, String deviceId, String orderId, long originMillis) {
        long flags = reader.readSigned();
        long sequence = reader.readSigned();
        long quoteVersion = (flags & HAS_QUOTE) != 0 ? reader.readSigned() : Command.NO_QUOTE;
        Action action = EnumCodec.ACTION.decode(flags & ENUM_MASK);
        OrderTerms terms = action == Action.CANCEL ? null : readTerms(reader, flags, originMillis);
        return new Command(deviceId, sequence, action, orderId, terms, quoteVersion);
    }

    static long readSequence(WireReader reader) {
        reader.readSigned();
        return reader.readSigned();
    }

    private static int computeFlags(Command command) {
        int flags = EnumCodec.ACTION.encode(command.action())
                | (command.quoteVersion() != Command.NO_QUOTE ? HAS_QUOTE : 0);
        OrderTerms terms = command.terms();
        if (terms == null) {
            return flags;
        }
        return flags
                | (EnumCodec.SIDE.encode(terms.side()) << SIDE_SHIFT)
                | (EnumCodec.SERVICE_LEVEL.encode(terms.serviceLevel()) << LEVEL_SHIFT)
                | (terms.earliestStartMillis() != 0 ? HAS_START : 0)
                | (terms.hasLimitPrice() ? HAS_LIMIT_PRICE : 0)
                | (terms.hasMinPower() ? HAS_MIN_POWER : 0);
    }

    private static OrderTerms readTerms(WireReader reader, long flags, long originMillis) {
        long energyWh = reader.readSigned();
        long maxPowerWatts = reader.readSigned();
        long deadlineMillis = originMillis + TimeSpans.decode(reader.readSigned());
        long startMillis = (flags & HAS_START) != 0 ? originMillis + TimeSpans.decode(reader.readSigned()) : 0;
        int limitPrice = (flags & HAS_LIMIT_PRICE) != 0 ? (int) reader.readSigned() : OrderTerms.NO_LIMIT_PRICE;
        long minPowerWatts = (flags & HAS_MIN_POWER) != 0 ? reader.readSigned() : OrderTerms.DEVICE_MIN_POWER;
        Side side = EnumCodec.SIDE.decode((flags >> SIDE_SHIFT) & ENUM_MASK);
        ServiceLevel level = EnumCodec.SERVICE_LEVEL.decode((flags >> LEVEL_SHIFT) & ENUM_MASK);
        return new OrderTerms(
                side, energyWh, startMillis, deadlineMillis, maxPowerWatts, level, limitPrice, minPowerWatts);
    }
}
