package org.gridmarket.protocol.access;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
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
        Limits.checkId("token name", scope.getName());
        if (toRole(scope) == Role.AGGREGATOR) {
            Limits.checkRange(
                    "an aggregator's device id prefix count",
                    scope.getDeviceIdPrefixesCount(),
                    1,
                    MAX_DEVICE_ID_PREFIXES);
            scope.getDeviceIdPrefixesList().forEach(prefix -> Limits.checkId("device id prefix", prefix));
        } else if (scope.getDeviceIdPrefixesCount() > 0) {
            throw new InvalidInputException(
                    "token '" + scope.getName() + "' has device id prefixes, which need the aggregator role");
        }
        return Token.newBuilder()
                .setScope(scope)
                .setSecretSha256(hashSecret(secret))
                .build();
    }

    public static Caller toCaller(TokenScope scope) {
        return new Caller(scope.getName(), toRole(scope), scope.getDeviceIdPrefixesList());
    }

    private static Role toRole(TokenScope scope) {
        return switch (scope.getRole()) {
            case OPERATOR -> Role.OPERATOR;
            case READ_ONLY -> Role.READ_ONLY;
            case AGGREGATOR -> Role.AGGREGATOR;
            case ROLE_UNSPECIFIED, UNRECOGNIZED ->
                throw new InvalidInputException(
                        "token '" + scope.getName() + "' has the unknown role " + scope.getRoleValue());
        };
    }
}
