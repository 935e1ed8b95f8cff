package org.gridmarket.faultcheck.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ChangeSenderTest {
    /** A later time would widen the interval in which the check accepts either order of two calls. */
    @Test
    void datesACallBeforeItsBodyArrives(@TempDir Path directory) throws Exception {
        CompletableFuture<Long> arrivalNanos = new CompletableFuture<>();
        CompletableFuture<Long> recordedNanos = new CompletableFuture<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("POST")) {
                arrivalNanos.complete(System.nanoTime());
            }
            exchange.getResponseHeaders().add("ETag", "\"1\"");
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, -1);
        });
        server.start();
        try (Recorder recorder = new Recorder(directory)) {
            recorder.addListener(observation -> {
                if (observation instanceof Observation.ChangeTransmitted transmitted) {
                    recordedNanos.complete(transmitted.nanos());
                }
            });
            String address = "127.0.0.1:" + server.getAddress().getPort();
            ClusterFile.Node node = new ClusterFile.Node("node-1", null, "http://" + address, address, null, List.of());

            new ChangeSender(new ClusterFile("token", null, List.of(node)), recorder)
                    .applyChange(Change.setMargin("feeder", 1), new Random(1));

            assertThat(arrivalNanos.get() - recordedNanos.get()).isNotNegative();
        } finally {
            server.stop(0);
        }
    }
}
