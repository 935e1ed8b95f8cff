package org.gridmarket.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The three relays accept connections and never respond. Only the test calls {@link CellStream#maintain}, with a time of its choice. */
class CellStreamTest {
    private static final long FIRST_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);

    private final Map<String, ServerSocket> socketsByAddress = new HashMap<>();
    private Connections connections;
    private CellStream cell;
    private ShardStream stream;

    @BeforeEach
    void startRelays() throws IOException {
        for (int index = 0; index < 3; index++) {
            ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
            socketsByAddress.put("127.0.0.1:" + socket.getLocalPort(), socket);
        }
        List<String> addresses = List.copyOf(socketsByAddress.keySet());
        connections = new Connections(ClientOptions.of(addresses, "token"));
        Routing routing = new Routing(connections);
        stream = new ShardStream(new StreamGroup(routing, "token", new LongAdder(), true), routing, 1);
        cell = new CellStream(connections, "token", addresses);
    }

    @AfterEach
    void stopRelays() throws IOException {
        cell.close();
        connections.close();
        for (ServerSocket socket : socketsByAddress.values()) {
            socket.close();
        }
    }

    @Test
    void closedConnectionsDoNotRaiseTheTimeout() throws IOException {
        for (int count = 0; count < 2; count++) {
            String address = startCall();
            socketsByAddress.get(address).close();
            await().until(() -> !startCall().equals(address));
        }

        assertThat(leavesRelayAfter(FIRST_TIMEOUT_NANOS)).isTrue();
    }

    @Test
    void cutOffRelayDoesNotRaiseTheTimeout() {
        startCall();
        cell.reportCutOff(System.nanoTime() + Target.SILENCE_NANOS);
        assertThat(leavesRelayAfter(0)).isTrue();

        assertThat(leavesRelayAfter(FIRST_TIMEOUT_NANOS)).isTrue();
    }

    @Test
    void silentRelayDoublesTheTimeout() {
        long startNanos = System.nanoTime();
        assertThat(leavesRelayAfter(FIRST_TIMEOUT_NANOS)).isTrue();
        String address = startCall();

        cell.maintain(startNanos + 2 * FIRST_TIMEOUT_NANOS);

        assertThat(startCall()).isEqualTo(address);
        assertThat(leavesRelayAfter(2 * FIRST_TIMEOUT_NANOS)).isTrue();
    }

    @Test
    @ExpectedFailure("relays that pause in turn look like an overloaded cell, so the third has four times the timeout")
    void thirdSilentRelayHasAtMostTwiceTheTimeout() {
        leavesRelayAfter(FIRST_TIMEOUT_NANOS);
        leavesRelayAfter(2 * FIRST_TIMEOUT_NANOS);

        assertThat(leavesRelayAfter(2 * FIRST_TIMEOUT_NANOS)).isTrue();
    }

    private boolean leavesRelayAfter(long silenceNanos) {
        String address = startCall();
        cell.maintain(System.nanoTime() + silenceNanos);
        return !startCall().equals(address);
    }

    /** Returns the address of the call's relay. */
    private String startCall() {
        return cell.startCall(stream, 1).getAddress();
    }
}
