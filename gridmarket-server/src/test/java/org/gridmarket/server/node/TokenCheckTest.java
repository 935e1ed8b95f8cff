package org.gridmarket.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.junit.jupiter.api.Test;

class TokenCheckTest {

    private static final ByteString HASH = ByteString.copyFromUtf8("hash");
    private static final Caller CALLER = new Caller("acme", Role.AGGREGATOR, List.of("acme"));

    private Map<ByteString, Caller> callers = Map.of(HASH, CALLER);
    private boolean isConfirmed = true;
    private final TokenCheck check = new TokenCheck(HASH, () -> callers, () -> isConfirmed, System::currentTimeMillis);

    @Test
    void seesARevocationAndUnconfirmedTokensAtOnce() {
        assertThat(check.getAsBoolean()).isTrue();
        isConfirmed = false;
        assertThat(check.getAsBoolean()).isFalse();
        isConfirmed = true;
        assertThat(check.getAsBoolean()).isTrue();
        callers = Map.of();
        assertThat(check.getAsBoolean()).isFalse();
    }

    @Test
    void seesAnExpiryWithoutAChangeOfTheTokens() {
        long expiresMillis = System.currentTimeMillis() + 300;
        callers = Map.of(
                HASH,
                new Caller(CALLER.token().toBuilder()
                        .setExpiresMillis(expiresMillis)
                        .build()));

        await().pollInSameThread().until(() -> !check.getAsBoolean());

        assertThat(System.currentTimeMillis()).isGreaterThanOrEqualTo(expiresMillis);
    }
}
