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
        for (OperationProto.Operation operation : operations) {
            if (caller.token().getDeviceQuota() > 0 && (operation.hasEnrolDevices() || operation.hasRemoveDevices())) {
                checkOwnDevices(caller, operation.getEnrolDevices());
            } else {
                caller.require(findPermission(operation));
            }
        }
    }

    /** The shard checks the present owner of each id that it knows. */
    private static void checkOwnDevices(Caller caller, OperationProto.EnrolDevices enrolment) {
        for (OperationProto.Device device : enrolment.getDevicesList()) {
            if (!device.getAggregatorId().equals(caller.token().getAggregatorId())) {
                throw caller.createDenial("can enrol device '" + device.getId() + "' only with the aggregatorId '"
                        + caller.token().getAggregatorId() + "'");
            }
        }
    }

    private static Permission findPermission(OperationProto.Operation operation) {
        return switch (operation.getKindCase()) {
            case ADD_LIMIT, REMOVE_LIMIT, SET_LIMIT, SET_MARGIN, SET_RATING, END_METERING -> Permission.LIMITS;
            case SET_BASE_LOAD, PUBLISH_SUPPLY, REPORT_MEASUREMENT -> Permission.FORECASTS;
            default -> Permission.ADMINISTRATION;
        };
    }
}
