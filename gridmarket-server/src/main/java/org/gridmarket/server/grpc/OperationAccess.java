package org.gridmarket.server.grpc;

import java.util.List;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Permission;
import org.gridmarket.protocol.v1.OperationProto;

/** Decides which operations a token may send. */
final class OperationAccess {
    private OperationAccess() {}

    static void checkOperations(Caller caller, List<OperationProto.Operation> operations) {
        if (operations.isEmpty()) {
            caller.require(Permission.ADMINISTRATION);
        }
        operations.forEach(operation -> caller.require(findPermission(operation)));
    }

    private static Permission findPermission(OperationProto.Operation operation) {
        return switch (operation.getKindCase()) {
            case ADD_LIMIT, REMOVE_LIMIT, SET_LIMIT, SET_MARGIN, SET_RATING -> Permission.LIMITS;
            case SET_BASE_LOAD, PUBLISH_SUPPLY, REPORT_MEASUREMENT -> Permission.FORECASTS;
            default -> Permission.ADMINISTRATION;
        };
    }
}
