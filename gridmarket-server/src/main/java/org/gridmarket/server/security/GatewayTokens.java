package org.gridmarket.server.security;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.access.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that this node has issued to its peers' gateways, over the authenticated node transport. They permit the commands
 * and events of every device, and no operator's call. They exist only in memory. It is thread-safe.
 */
public final class GatewayTokens {

    /** No operator can create a token with such a name, because ids have no control characters. */
    private static final String NAME_PREFIX = "gateway\t";

    private final Map<String, String> secretsByNodeId = new ConcurrentHashMap<>();
    private final Map<ByteString, Caller> callersBySecretHash = new ConcurrentHashMap<>();

    public String issueToken(String nodeId) {
        return secretsByNodeId.computeIfAbsent(nodeId, id -> {
            String secret = Tokens.generateSecret();
            callersBySecretHash.put(
                    Tokens.hashSecret(secret),
                    new Caller(NAME_PREFIX + id, Role.AGGREGATOR, DeviceScope.ALL.prefixes()));
            return secret;
        });
    }

    public @Nullable Caller findCaller(ByteString secretHash) {
        return callersBySecretHash.get(secretHash);
    }
}
