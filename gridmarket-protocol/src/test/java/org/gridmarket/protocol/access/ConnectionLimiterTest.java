package org.gridmarket.protocol.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
    private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

    private final List<String> evicted = new ArrayList<>();

    /** Aggregators share six connections. */
    private final ConnectionLimiter<String> limiter = new ConnectionLimiter<>(4, evicted::add);

    @Test
    void evictsUnauthenticatedConnectionsOfLargestAddress() {
        limiter.addConnection("probe", InetAddresses.forString("127.0.0.2"));
        for (int index = 0; index < 5; index++) {
            limiter.addConnection("idle" + index, ADDRESS);
        }
        assertThat(evicted).containsExactly("idle0", "idle1");
    }

    @Test
    void sharesFullPoolEqually() {
        assertThat(connect("a", Role.AGGREGATOR)).isEqualTo(4);
        assertThat(connect("b", Role.AGGREGATOR)).isEqualTo(3);
        assertThat(connect("c", Role.AGGREGATOR)).isEqualTo(2);
        assertThat(connect("monitor", Role.READ_ONLY)).isEqualTo(4);
        assertThat(evicted).containsExactlyInAnyOrder("a0", "a1", "b0");
    }

    @Test
    void neverRefusesOperator() {
        assertThat(connect("operator", Role.OPERATOR)).isEqualTo(6);
        assertThat(evicted).containsExactly("operator0", "operator1");
    }

    @Test
    void keepsRecentlyUsedConnectionAndOneThatAnOperatorShares() {
        connect("a", Role.AGGREGATOR);
        limiter.tryAuthenticate("a0", new Caller("operator", Role.OPERATOR, List.of()));
        limiter.tryAuthenticate("a1", new Caller("a", Role.AGGREGATOR, List.of()));
        connect("b", Role.AGGREGATOR);
        connect("c", Role.AGGREGATOR);
        assertThat(evicted).containsExactlyInAnyOrder("a2", "b0");
    }

    /** Opens six connections, and returns how many were admitted. */
    private int connect(String tokenName, Role role) {
        int admittedCount = 0;
        for (int index = 0; index < 6; index++) {
            limiter.addConnection(tokenName + index, ADDRESS);
            if (limiter.tryAuthenticate(tokenName + index, new Caller(tokenName, role, List.of()))) {
                admittedCount++;
            } else {
                limiter.removeConnection(tokenName + index);
            }
        }
        return admittedCount;
    }
}
