package org.gridmarket.gateway.api;

import com.google.common.base.Strings;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.protocol.EnumCodec;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Permission;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.TokenScope;
import org.jspecify.annotations.Nullable;

/** A token's rights. Each restriction that it lacks is omitted. */
record TokenJson(
        String name,
        Role role,
        List<String> deviceIdPrefixes,
        @Nullable String aggregatorId,
        @Nullable Set<Permission> permissions,
        @Nullable List<ServiceLevel> serviceLevels,
        @Nullable Long deviceQuota,
        @Nullable Instant expiresAt) {
    static TokenJson of(Caller caller) {
        TokenScope token = caller.token();
        return new TokenJson(
                caller.name(),
                caller.role(),
                List.copyOf(token.getDeviceIdPrefixesList()),
                Strings.emptyToNull(token.getAggregatorId()),
                token.getPermissionsCount() == 0 ? null : caller.listPermissions(),
                token.getServiceLevelsCount() == 0 ? null : Tokens.listServiceLevels(token),
                token.getDeviceQuota() == 0 ? null : token.getDeviceQuota(),
                token.hasExpiresMillis() ? Instant.ofEpochMilli(token.getExpiresMillis()) : null);
    }

    static TokenScope readScope(Field body) {
        body.asObject(
                "name",
                "role",
                "deviceIdPrefixes",
                "aggregatorId",
                "permissions",
                "serviceLevels",
                "deviceQuota",
                "expiresAt");
        TokenScope.Builder scope = TokenScope.newBuilder()
                .setName(body.get("name").asId())
                .setRole(TokenScope.Role.valueOf(
                        body.get("role").asEnum(Role.class).name()))
                .setDeviceQuota(body.get("deviceQuota").asLongOrElse(0, Integer.MAX_VALUE, 0));
        body.get("deviceIdPrefixes")
                .asOptional()
                .ifPresent(list -> scope.addAllDeviceIdPrefixes(list.asList(Field::asText)));
        body.get("aggregatorId").asOptional().map(Field::asId).ifPresent(scope::setAggregatorId);
        body.get("expiresAt").asOptional().map(Field::asTimeMillis).ifPresent(scope::setExpiresMillis);
        readRestriction(body.get("permissions"), Permission.class)
                .forEach(permission -> scope.addPermissions(TokenScope.Permission.valueOf(permission.name())));
        readRestriction(body.get("serviceLevels"), ServiceLevel.class)
                .forEach(level -> scope.addServiceLevelsValue(EnumCodec.SERVICE_LEVEL.encode(level)));
        return scope.build();
    }

    /** An empty list is refused, because its stored form would permit everything. */
    private static <E extends Enum<E>> List<E> readRestriction(Field list, Class<E> type) {
        List<E> values = list.isPresent() ? list.asList(item -> item.asEnum(type)) : List.of();
        if (list.isPresent() && values.isEmpty()) {
            throw list.reject("expected at least one value; omit the field to permit all");
        }
        return values.stream().distinct().sorted().toList();
    }
}
