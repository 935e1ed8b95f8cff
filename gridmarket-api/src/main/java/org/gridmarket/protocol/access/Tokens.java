package org.gridmarket.protocol.access;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.protocol.EnumCodec;
import org.gridmarket.protocol.control.Token;
import org.gridmarket.protocol.control.TokenScope;

/** Creates and hashes bearer tokens. A secret has 256 random bits, so its hash needs no salt and no stretching. */
public final class Tokens {
    /** The name of the operator token that cluster creation writes to cluster.json. */
    public static final String INITIAL_TOKEN_NAME = "operator";

    public static final Metadata.Key<String> AUTHORIZATION_HEADER =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    private static final int MAX_DEVICE_ID_PREFIXES = 64;
    private static final int SECRET_BYTES = 32;
    private static final String SECRET_PREFIX = "gm_";
    private static final SecureRandom RANDOM = new SecureRandom();

    private Tokens() {}

    public static String generateSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        RANDOM.nextBytes(bytes);
        return formatSecret(bytes);
    }

    /** Returns a secret that only a holder of {@code callerSecret} can compute again, and only from the same {@code context}. */
    public static String deriveSecret(String callerSecret, String context) {
        return formatSecret(Hashing.hmacSha256(callerSecret.getBytes(StandardCharsets.UTF_8))
                .hashString(context, StandardCharsets.UTF_8)
                .asBytes());
    }

    private static String formatSecret(byte[] bytes) {
        return SECRET_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    public static Metadata createHeaders(String secret) {
        Metadata headers = new Metadata();
        headers.put(AUTHORIZATION_HEADER, "Bearer " + secret);
        return headers;
    }

    public static ByteString hashSecret(String secret) {
        return ByteString.copyFrom(
                Hashing.sha256().hashString(secret, StandardCharsets.UTF_8).asBytes());
    }

    /** Validates {@code scope} and returns the stored form of a token, which does not contain {@code secret}. */
    public static Token createToken(TokenScope scope, String secret) {
        InputBounds.checkId("token name", scope.getName());
        Role role = new Caller(scope).role();
        checkAttribute(
                scope,
                role == Role.AGGREGATOR || scope.getDeviceIdPrefixesCount() == 0,
                "device id prefixes, which need the aggregator role");
        checkAttribute(
                scope,
                role == Role.AGGREGATOR || scope.getAggregatorId().isEmpty(),
                "an aggregatorId, which needs the aggregator role");
        checkAttribute(
                scope,
                role == Role.AGGREGATOR || scope.getServiceLevelsCount() == 0,
                "serviceLevels, which need the aggregator role");
        checkAttribute(
                scope,
                role == Role.OPERATOR || scope.getPermissionsCount() == 0,
                "permissions, which need the operator role");
        checkAttribute(
                scope,
                scope.getDeviceQuota() == 0 || !scope.getAggregatorId().isEmpty(),
                "a deviceQuota, which needs an aggregatorId");
        if (!scope.getAggregatorId().isEmpty()) {
            InputBounds.checkId("aggregator id", scope.getAggregatorId());
            checkAttribute(scope, scope.getDeviceIdPrefixesCount() == 0, "both an aggregatorId and device id prefixes");
        } else if (role == Role.AGGREGATOR) {
            checkAttribute(
                    scope,
                    scope.getDeviceIdPrefixesCount() > 0,
                    "the aggregator role without an aggregatorId (--aggregator-id) or deviceIdPrefixes (--device-prefix)");
            InputBounds.checkRange(
                    "device id prefix count", scope.getDeviceIdPrefixesCount(), 1, MAX_DEVICE_ID_PREFIXES);
            scope.getDeviceIdPrefixesList().forEach(prefix -> InputBounds.checkId("device id prefix", prefix));
        }
        InputBounds.checkRange("device quota", scope.getDeviceQuota(), 0, Integer.MAX_VALUE);
        InputBounds.checkTime("expiry", scope.getExpiresMillis());
        scope.getServiceLevelsValueList().forEach(EnumCodec.SERVICE_LEVEL::decode);
        scope.getPermissionsValueList()
                .forEach(number -> InputBounds.checkRange("permission", number, 1, Permission.values().length));
        return Token.newBuilder()
                .setScope(scope)
                .setSecretSha256(hashSecret(secret))
                .build();
    }

    private static void checkAttribute(TokenScope scope, boolean isValid, String attribute) {
        if (!isValid) {
            throw new InvalidInputException("token '" + scope.getName() + "' has " + attribute);
        }
    }

    /** Returns the attributes that are set, as text, by their names in the HTTP API. */
    public static Map<String, String> describeScope(TokenScope scope) {
        Map<String, String> attributes = new LinkedHashMap<>();
        attributes.put("role", formatNames(List.of(scope.getRole())));
        attributes.put("deviceIdPrefixes", String.join(", ", scope.getDeviceIdPrefixesList()));
        attributes.put("aggregatorId", scope.getAggregatorId());
        attributes.put("permissions", formatNames(scope.getPermissionsList()));
        attributes.put("serviceLevels", formatNames(listServiceLevels(scope)));
        attributes.put("deviceQuota", scope.getDeviceQuota() == 0 ? "" : Long.toString(scope.getDeviceQuota()));
        attributes.put(
                "expiresAt",
                scope.hasExpiresMillis()
                        ? Instant.ofEpochMilli(scope.getExpiresMillis()).toString()
                        : "");
        attributes.values().removeIf(String::isEmpty);
        return attributes;
    }

    /** Returns the levels that the token lists. None means all. */
    public static List<ServiceLevel> listServiceLevels(TokenScope scope) {
        return scope.getServiceLevelsValueList().stream()
                .map(EnumCodec.SERVICE_LEVEL::decode)
                .toList();
    }

    private static String formatNames(List<? extends Enum<?>> constants) {
        return constants.stream()
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", "));
    }
}
