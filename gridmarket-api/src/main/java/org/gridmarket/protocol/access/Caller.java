package org.gridmarket.protocol.access;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.control.TokenScope;

/**
 * The authenticated identity behind a call, with the rights of its token. The token check stores it under {@link #CONTEXT_KEY}. A
 * {@code require} method throws {@code PERMISSION_DENIED}.
 */
public record Caller(TokenScope token) {
    public static final Context.Key<Caller> CONTEXT_KEY = Context.key("gridmarket-caller");

    public Caller {
        if (token.getRole() == TokenScope.Role.ROLE_UNSPECIFIED || token.getRole() == TokenScope.Role.UNRECOGNIZED) {
            throw new InvalidInputException(
                    "token '" + token.getName() + "' has the unknown role " + token.getRoleValue());
        }
    }

    public Caller(String name, Role role, List<String> deviceIdPrefixes) {
        this(TokenScope.newBuilder()
                .setName(name)
                .setRole(TokenScope.Role.valueOf(role.name()))
                .addAllDeviceIdPrefixes(deviceIdPrefixes)
                .build());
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

    /** Returns the token's name. Callers with the same name share one admission quota. */
    public String name() {
        return token.getName();
    }

    public Role role() {
        return switch (token.getRole()) {
            case OPERATOR -> Role.OPERATOR;
            case READ_ONLY -> Role.READ_ONLY;
            default -> Role.AGGREGATOR;
        };
    }

    /** Returns the refusal of a token that has expired by {@code realClock}, in epoch milliseconds. */
    public Optional<String> describeExpiry(LongSupplier realClock) {
        return token.hasExpiresMillis() && realClock.getAsLong() >= token.getExpiresMillis()
                ? Optional.of("token '" + name() + "' expired at " + Instant.ofEpochMilli(token.getExpiresMillis()))
                : Optional.empty();
    }

    public Set<Permission> listPermissions() {
        if (role() == Role.OPERATOR && token.getPermissionsCount() == 0) {
            return EnumSet.allOf(Permission.class);
        }
        Set<Permission> permissions =
                role() == Role.READ_ONLY ? EnumSet.of(Permission.BILLING) : EnumSet.noneOf(Permission.class);
        token.getPermissionsList().forEach(permission -> permissions.add(Permission.valueOf(permission.name())));
        return permissions;
    }

    public boolean hasPermission(Permission permission) {
        return listPermissions().contains(permission);
    }

    public boolean canReadAllDevices() {
        return role() != Role.AGGREGATOR;
    }

    public boolean canReadDevice(Device device) {
        return getScope().contains(device.id(), device.aggregatorId());
    }

    public DeviceScope getScope() {
        return canReadAllDevices()
                ? DeviceScope.ALL
                : new DeviceScope(token.getDeviceIdPrefixesList(), token.getAggregatorId());
    }

    public CommandRights getCommandRights() {
        return new CommandRights(getScope(), CommandRights.toForbiddenLevels(token.getServiceLevelsValueList()));
    }

    public void require(Permission permission) {
        if (!hasPermission(permission)) {
            throw createDenial((role() == Role.OPERATOR ? "lacks" : "is not an operator token, so it lacks")
                    + " the permission '" + permission.name().toLowerCase(Locale.ROOT) + "'");
        }
    }

    public void requireTrader() {
        if (role() == Role.READ_ONLY) {
            throw createDenial("is read-only");
        } else if (role() == Role.OPERATOR) {
            require(Permission.TRADING);
        }
    }

    public void requireAllDevices() {
        if (!canReadAllDevices()) {
            throw createDenial("is limited to its own devices");
        }
    }

    /** Checks what the id alone decides, so that a token with prefixes does not learn which other devices exist. */
    public void requireDeviceId(String deviceId) {
        if (!getScope().mayContain(deviceId)) {
            throw createDeviceDenial(deviceId);
        }
    }

    public void requireDevice(Device device) {
        if (!canReadDevice(device)) {
            throw createDeviceDenial(device.id());
        }
    }

    public void requireScope(DeviceScope scope) {
        scope.prefixes().forEach(this::requireDeviceId);
        String requiredOwner = getScope().findRequiredOwner();
        if (requiredOwner != null && !requiredOwner.equals(scope.findRequiredOwner())) {
            throw createDenial("does not cover the devices of another aggregator");
        }
    }

    private StatusRuntimeException createDeviceDenial(String deviceId) {
        return createDenial("does not cover device '" + deviceId + "'");
    }

    public StatusRuntimeException createDenial(String reason) {
        return Status.PERMISSION_DENIED
                .withDescription("token '" + name() + "' " + reason)
                .asRuntimeException();
    }
}
