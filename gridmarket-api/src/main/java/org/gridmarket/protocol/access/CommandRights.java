package org.gridmarket.protocol.access;

import java.util.List;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.protocol.EnumCodec;

/**
 * The commands that a token may send. Only a device's shard knows its owner, so it also checks {@link DeviceScope#findRequiredOwner}.
 *
 * @param forbiddenLevels a bit for the ordinal of each service level that the token may not order
 */
public record CommandRights(DeviceScope scope, int forbiddenLevels) {
    /** Takes the numbers of the allowed levels in the schema. None means all. */
    static int toForbiddenLevels(List<Integer> allowedLevelNumbers) {
        int levels = allowedLevelNumbers.isEmpty() ? 0 : -1;
        for (int number : allowedLevelNumbers) {
            levels &= ~(1 << EnumCodec.SERVICE_LEVEL.decode(number).ordinal());
        }
        return levels;
    }

    public boolean permits(Command command) {
        OrderTerms terms = command.terms();
        return scope.mayContain(command.deviceId())
                && (terms == null
                        || (forbiddenLevels & (1 << terms.serviceLevel().ordinal())) == 0);
    }
}
