package org.gridmarket.protocol;

import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.Explanation;
import org.jspecify.annotations.Nullable;

/** Maps a core enum to the schema's enum of the same name, in which each number is the ordinal plus 1. */
public final class EnumCodec<E extends Enum<E>> {
    public static final EnumCodec<NodeKind> NODE_KIND = new EnumCodec<>("node kind", NodeKind.values());
    static final EnumCodec<DeviceKind> DEVICE_KIND = new EnumCodec<>("device kind", DeviceKind.values());
    static final EnumCodec<Action> ACTION = new EnumCodec<>("action", Action.values());
    static final EnumCodec<Side> SIDE = new EnumCodec<>("side", Side.values());
    public static final EnumCodec<ServiceLevel> SERVICE_LEVEL = new EnumCodec<>("service level", ServiceLevel.values());
    static final EnumCodec<EventType> EVENT_TYPE = new EnumCodec<>("event type", EventType.values());
    static final EnumCodec<OrderStatus> ORDER_STATUS = new EnumCodec<>("order status", OrderStatus.values());
    static final EnumCodec<RefusalReason> REFUSAL_REASON = new EnumCodec<>("refusal reason", RefusalReason.values());
    static final EnumCodec<CauseKind> CAUSE_KIND = new EnumCodec<>("cause", CauseKind.values());
    static final EnumCodec<FillKind> FILL_KIND = new EnumCodec<>("change kind", FillKind.values());
    static final EnumCodec<Explanation.Constraint> CONSTRAINT =
            new EnumCodec<>("constraint", Explanation.Constraint.values());

    private final String field;
    private final E[] values;

    private EnumCodec(String field, E[] values) {
        this.field = field;
        this.values = values;
    }

    /** Returns the number of {@code value}, or 0 (unspecified) for null. */
    public int encode(@Nullable E value) {
        return value == null ? 0 : value.ordinal() + 1;
    }

    public E decode(long number) {
        if (number < 1 || number > values.length) {
            throw new InvalidInputException(field + (number == 0 ? " is missing" : " " + number + " is unknown"));
        }
        return values[(int) number - 1];
    }
}
