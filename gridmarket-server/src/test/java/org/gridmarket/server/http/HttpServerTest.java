package org.gridmarket.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.access.RateLimiter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpServerTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);
    private static final String CLOSE = "Connection: close\r\n\r\n";

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Router router = new Router();
    private HttpServer server;

    @BeforeEach
    void addRoutes() {
        router.add(GET, "/items/{id}", request -> respond(request.getPathId("id")));
        router.add(POST, "/length", request -> respond(request.getBodyText().length()));
    }

    @AfterEach
    void stopServer() {
        if (server != null) {
            server.close();
        }
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void decodesPathSegmentsAfterSplitting() throws IOException {
        startServer(HttpLimits.DEFAULTS);
        assertThat(get("/items/a%2Fb+c%20%C3%A9%3F")).startsWith("HTTP/1.1 200").endsWith("[\"a/b+c é?\"]");
    }

    @Test
    void reportsErrorsAsJson() throws IOException {
        router.add(GET, "/invalid", request -> CompletableFuture.failedFuture(new InvalidInputException("bad value")));
        router.add(GET, "/private", request -> respond(request.getBearerToken()));
        router.add(GET, "/defect", request -> {
            throw new IllegalStateException("internal detail");
        });
        startServer(HttpLimits.DEFAULTS);
        assertThat(get("/items/")).startsWith("HTTP/1.1 404").contains("\"error\":\"not_found\"");
        assertThat(get("/length")).startsWith("HTTP/1.1 405").contains("Allow: POST");
        assertThat(get("/items/%zz")).startsWith("HTTP/1.1 400");
        assertThat(get("/items/" + "x".repeat(5000))).startsWith("HTTP/1.1 400");
        assertThat(get("/invalid")).startsWith("HTTP/1.1 400").contains("\"message\":\"bad value\"");
        assertThat(get("/private")).startsWith("HTTP/1.1 401").contains("WWW-Authenticate: Bearer");
        assertThat(get("/defect")).startsWith("HTTP/1.1 500").doesNotContain("internal detail");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        router.add(
                GET,
                "/slow",
                request -> new CompletableFuture<Response>()
                        .completeOnTimeout(Response.json("first"), 100, TimeUnit.MILLISECONDS));
        startServer(HttpLimits.DEFAULTS);
        assertThat(exchange("GET /slow HTTP/1.1\r\n\r\nHEAD /items/omitted HTTP/1.1\r\n\r\n"
                        + "POST /length HTTP/1.1\r\nContent-Length: 3\r\n\r\nabcGET /items/last HTTP/1.1\r\n" + CLOSE))
                .containsSubsequence("first", "[3]", "last")
                .doesNotContain("omitted");
    }

    @Test
    void rejectsOversizedBody() throws IOException {
        startServer(new HttpLimits(10, 10, 10, 100, LONG_TIMEOUT, LONG_TIMEOUT));
        assertThat(post(10)).endsWith("[10]");
        assertThat(readStatus("POST /length HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 11\r\n\r\n"))
                .isEqualTo(413);
        assertThat(readStatus("POST /length HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 10\r\n\r\n"))
                .isEqualTo(100);
        assertThat(readStatus(
                        "POST /length HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + "6\r\nabcdef\r\n".repeat(2)))
                .isEqualTo(413);
    }

    @Test
    void boundsTotalSizeOfLargeBodies() throws IOException {
        CompletableFuture<Request> received = new CompletableFuture<>();
        CompletableFuture<Response> response = new CompletableFuture<>();
        router.add(POST, "/blocked", request -> {
            received.complete(request);
            return response;
        });
        startServer(new HttpLimits(50_000, 50_000, 10, 100, LONG_TIMEOUT, LONG_TIMEOUT));
        try (Socket socket = send(formatPost("/blocked", 50_000))) {
            received.join();
            assertThat(readStatus(formatPost("/length", 50_000))).isEqualTo(503);
            assertThat(post(500)).endsWith("[500]");
            response.complete(Response.json("done"));
            assertThat(readToEnd(socket)).endsWith("\"done\"");
        }
        assertThat(post(50_000)).endsWith("[50000]");
    }

    @Test
    void boundsTotalSizeOfUnreadResponses() throws IOException {
        byte[] content = new byte[32 << 20];
        router.add(GET, "/large", request -> completedFuture(Response.bytes("text/plain", content)));
        startServer(new HttpLimits(10, content.length, 10, 100, LONG_TIMEOUT, LONG_TIMEOUT));
        String request = "GET /large HTTP/1.1\r\n" + CLOSE;
        try (Socket slowReader = send(request)) {
            assertThat(slowReader.getInputStream().read()).isEqualTo('H');
            assertThat(readStatus(request)).isEqualTo(503);
            assertThat(get("/items/small")).startsWith("HTTP/1.1 200");
            assertThat(readToEnd(slowReader).length()).isGreaterThan(content.length);
        }
        assertThat(readStatus(request)).isEqualTo(200);
    }

    @Test
    void refusesConnectionsBeyondLimit() throws IOException {
        startServer(new HttpLimits(10, 10, 1, 100, LONG_TIMEOUT, LONG_TIMEOUT));
        try (Socket socket = send("GET /items/1 HTTP/1.1\r\n\r\n")) {
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            assertThat(readStatus("GET /items/2 HTTP/1.1\r\n\r\n")).isEqualTo(503);
        }
    }

    @Test
    void limitsRequestRate() throws IOException {
        startServer(new HttpLimits(10, 10, 10, 1, LONG_TIMEOUT, LONG_TIMEOUT));
        assertThat(exchange("GET /items/1 HTTP/1.1\r\n\r\n".repeat(100) + "GET /items/1 HTTP/1.1\r\n" + CLOSE))
                .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 429", "Retry-After: 1");
    }

    @Test
    void rateLimitResetsEachSecond() {
        RateLimiter<InetAddress> limiter = new RateLimiter<>(1);
        InetAddress address = InetAddress.getLoopbackAddress();
        assertThat(limiter.tryAcquire(address, 1, 0)).isTrue();
        assertThat(limiter.tryAcquire(address, 1, 999_999_999)).isFalse();
        assertThat(limiter.tryAcquire(address, 1, 1_000_000_000)).isTrue();
    }

    @Test
    void closesConnectionWithIncompleteRequest() throws IOException {
        startServer(new HttpLimits(10, 10, 10, 100, SHORT_TIMEOUT, LONG_TIMEOUT));
        assertThat(exchange("POST /length HTTP/1.1\r\nContent-Length: 5\r\n\r\nab"))
                .isEmpty();
    }

    @Test
    void timesOutHandler() throws IOException {
        router.add(GET, "/blocked", request -> new CompletableFuture<>());
        startServer(new HttpLimits(10, 10, 10, 100, LONG_TIMEOUT, Duration.ofMillis(50)));
        assertThat(get("/blocked")).startsWith("HTTP/1.1 503").contains("timed out after 50 ms");
    }

    @Test
    void stopsStreamingToPeerThatDoesNotRead() throws IOException {
        String chunk = "x".repeat(1 << 16);
        AtomicLong producedBytes = new AtomicLong();
        router.add(
                GET,
                "/stream",
                request -> completedFuture(Response.stream("text/plain", worker -> {
                    producedBytes.addAndGet(chunk.length());
                    return completedFuture(Optional.of(chunk));
                })));
        startServer(new HttpLimits(10, 10, 10, 100, Duration.ofSeconds(2), LONG_TIMEOUT));
        try (Socket socket = send("GET /stream HTTP/1.1\r\n\r\n")) {
            assertThatThrownBy(() -> {
                        while (true) {
                            socket.getOutputStream().write('\n');
                            Thread.sleep(50);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
        assertThat(producedBytes.get()).as("bytes held by the socket buffers").isBetween(1L, 32L << 20);
    }

    @Test
    void refusesPlainHttpOffLoopback() {
        InetSocketAddress address = InetSocketAddress.createUnresolved("node.invalid", 0);
        assertThatThrownBy(() -> HttpServer.start(group, address, null, router, HttpLimits.DEFAULTS))
                .hasMessageContaining("requires TLS");
    }

    private static CompletableFuture<Response> respond(Object value) {
        return completedFuture(Response.json(List.of(value)));
    }

    private void startServer(HttpLimits limits) throws IOException {
        server = HttpServer.start(
                group, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, router, limits);
    }

    private String get(String target) throws IOException {
        try (Socket socket = send("GET " + target + " HTTP/1.1\r\n" + CLOSE)) {
            socket.shutdownOutput();
            return readToEnd(socket);
        }
    }

    private String post(int bodyBytes) throws IOException {
        return exchange(formatPost("/length", bodyBytes));
    }

    private static String formatPost(String path, int bodyBytes) {
        return "POST " + path + " HTTP/1.1\r\nContent-Length: " + bodyBytes + "\r\n" + CLOSE + "x".repeat(bodyBytes);
    }

    private String exchange(String request) throws IOException {
        try (Socket socket = send(request)) {
            return readToEnd(socket);
        }
    }

    private int readStatus(String request) throws IOException {
        try (Socket socket = send(request)) {
            return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
        }
    }

    private Socket send(String request) throws IOException {
        Socket socket =
                new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return socket;
    }

    private static String readToEnd(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
