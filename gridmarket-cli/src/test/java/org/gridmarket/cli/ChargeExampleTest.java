package org.gridmarket.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/charge_ev.py} against a mock node whose first event stream ends inside a message. */
@Timeout(60)
class ChargeExampleTest {
    @Test
    void resumesTheEventStreamAfterTheLastCompleteEvent(@TempDir Path directory) throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", ChargeExampleTest::handleRequest);
        server.start();
        int closedPort;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            closedPort = socket.getLocalPort();
        }
        try {
            Path clusterFile = Files.writeString(
                    directory.resolve("cluster.json"),
                    "{\"operatorToken\": \"t\", \"nodes\": [{\"httpUrl\": \"http://localhost:" + closedPort
                            + "\"}, {\"httpUrl\": \"http://localhost:"
                            + server.getAddress().getPort() + "\"}]}");
            Path script = Path.of(System.getProperty("gridmarket.projectDirectory"), "examples", "charge_ev.py");
            Process process = new ProcessBuilder("python3", script.toString(), clusterFile.toString(), "ev").start();

            assertThat(process.getInputStream()).asString(UTF_8).isEqualTo("queued: 0 kWh\nfilled: 30 kWh\n");
            // Each attempt at a silent node would take a whole timeout.
            assertThat(process.getErrorStream()).asString(UTF_8).containsOnlyOnce(":" + closedPort);
            assertThat(process.waitFor()).isZero();
        } finally {
            server.stop(0);
        }
    }

    private static void handleRequest(HttpExchange exchange) throws IOException {
        String body = switch (exchange.getRequestURI().toString()) {
            case "/v1/clock" -> "{\"time\": \"2030-01-15T17:00:00+00:00\"}";
            case "/v1/devices/ev" -> "{\"nextSequence\": 1, \"maxImportKw\": 7}";
            case "/v1/devices/ev/commands" -> "{\"sequence\": 1}";
            case "/v1/devices/ev/events?limit=1" -> "{\"epochId\": 7}";
            case "/v1/devices/ev/events?after=0@7" -> formatEvent(1, "queued", 0) + "data: {\"seq";
            case "/v1/devices/ev/events?after=1@7" -> formatEvent(2, "filled", 30);
            default -> throw new IOException("unexpected request " + exchange.getRequestURI());
        };
        try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }

    private static String formatEvent(int sequence, String status, int filledKwh) {
        return "data: {\"sequence\": " + sequence + ", \"orderId\": \"charge-1\", \"changes\": [], \"status\": \""
                + status + "\", \"filledKwh\": " + filledKwh + "}\n\n";
    }
}
