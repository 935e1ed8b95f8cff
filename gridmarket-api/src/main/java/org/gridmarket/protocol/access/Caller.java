package org.gridmarket.protocol.access;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;

/**
 * The authenticated identity behind a call. The token check stores it under {@link #CONTEXT_KEY}. A {@code require}
 * method throws {@code PERMISSION_DENIED}.
 *
 * @param name the token's name; callers with the same name share one admission quota
 * @param deviceIdPrefixes an aggregator's scope: see {@link DeviceScope}
 */
public record Caller(String name, Role role, List<String> deviceIdPrefixes) {
    public static final Context.Key<Caller> CONTEXT_KEY = Context.key("gridmarket-caller");

    public Caller {
        deviceIdPrefixes = List.copyOf(deviceIdPrefixes);
    }

    /** Returns the caller of the current gRPC call, or throws {@code UNAUTHENTICATED}. */
    public static Caller getCurrent() {
        Caller caller = CONTEXT_KEY.get();
        if (caller == null) {
            throw Status.UNAUTHENTICATED
                    .withDescription("the call has no valid bearer token")
                    .asRuntimeException();
        }
        return caller;
    }

    public boolean canReadAllDevices() {
        return role != Role.AGGREGATOR;
    }

    public boolean canReadDevice(String deviceId) {
        return getScope().contains(deviceId);
    }

    public DeviceScope getScope() {
        return canReadAllDevices() ? DeviceScope.ALL : new DeviceScope(deviceIdPrefixes);
    }

    public void requireOperator() {
        if (role != Role.OPERATOR) {
            throw createDenial("is not an operator token");
        }
    }

    public void requireTrader() {
        if (role == Role.READ_ONLY) {
            throw createDenial("is read-only");
        }
    }

    public void requireAllDevices() {
        if (!canReadAllDevices()) {
            throw createDenial("is limited to its own devices");
        }
    }

    public void requireDevice(String deviceId) {
        if (!canReadDevice(deviceId)) {
            throw createDenial("does not cover device '" + deviceId + "'");
        }
    }

    private StatusRuntimeException createDenial(String reason) {
        return Status.PERMISSION_DENIED
                .withDescription("token '" + name + "' " + reason)
                .asRuntimeException();
    }
}
