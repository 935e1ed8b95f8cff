package org.gridmarket.protocol;

import static org.gridmarket.protocol.v1.OrderProto.EventCause.BINDING_MARKET_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.EventCause.HOME_SHORTFALL_PPM_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.EventCause.KIND_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.EventCause.LEVEL_SHORTFALL_PPM_FIELD_NUMBER;

import org.gridmarket.core.order.EventCause;

/** Writes and reads the fields of an {@code EventCause} message. */
public final class EventCauseCodec {
    private EventCauseCodec() {}

    public static void write(EventCause cause, WireWriter writer) {
        writer.writeVarintField(KIND_FIELD_NUMBER, EnumCodec.CAUSE_KIND.encode(cause.kind()));
        if (cause.bindingMarketId() != null) {
            writer.writeStringField(BINDING_MARKET_ID_FIELD_NUMBER, cause.bindingMarketId());
        }
        writer.writeVarintField(HOME_SHORTFALL_PPM_FIELD_NUMBER, cause.homeShortfallPpm());
        writer.writeVarintField(LEVEL_SHORTFALL_PPM_FIELD_NUMBER, cause.levelShortfallPpm());
    }

    static EventCause read(WireReader reader) {
        long kindNumber = 0;
        String bindingMarketId = null;
        int homeShortfallPpm = 0;
        int levelShortfallPpm = 0;
        while (reader.hasRemaining()) {
            switch (reader.readFieldNumber()) {
                case KIND_FIELD_NUMBER -> kindNumber = reader.readVarintField();
                case BINDING_MARKET_ID_FIELD_NUMBER -> bindingMarketId = reader.readStringField();
                case HOME_SHORTFALL_PPM_FIELD_NUMBER -> homeShortfallPpm = (int) reader.readVarintField();
                case LEVEL_SHORTFALL_PPM_FIELD_NUMBER -> levelShortfallPpm = (int) reader.readVarintField();
                default -> reader.skipField();
            }
        }
        return new EventCause(
                EnumCodec.CAUSE_KIND.decode(kindNumber), bindingMarketId, homeShortfallPpm, levelShortfallPpm);
    }
}
