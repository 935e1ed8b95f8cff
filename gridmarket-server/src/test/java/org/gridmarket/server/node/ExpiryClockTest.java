package org.gridmarket.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.OptionalLong;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.control.TokenScope;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiryClockTest {
    private static final ByteString HASH = ByteString.copyFromUtf8("hash");
    private static final Caller CALLER = new Caller(TokenScope.newBuilder()
            .setRole(TokenScope.Role.OPERATOR)
            .setExpiresMillis(1000)
            .build());

    @ParameterizedTest
    @CsvSource({"999, 999, true", "999, , true", "0, 1000, false", "1000, 0, false", "1000, , false"})
    void tokenExpiresByTheLaterOfTheNodesAndItsPeersTime(
            long wallMillis, @Nullable Long agreedMillis, boolean isValid) {
        ExpiryClock clock = new ExpiryClock(
                () -> wallMillis, () -> agreedMillis == null ? OptionalLong.empty() : OptionalLong.of(agreedMillis));

        assertThat(new TokenCheck(HASH, () -> Map.of(HASH, CALLER), () -> true, clock).getAsBoolean())
                .isEqualTo(isValid);
    }
}
