package org.gridmarket.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.eclipse.jetty.http.HttpMethod.GET;
import static org.eclipse.jetty.http.HttpMethod.POST;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.RateLimiter;
import org.gridmarket.protocol.access.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);
    private static final String CLOSE = "Connection: close\r\n\r\n";

    private final Router router = new Router();
    private HttpServer server;
    private int port;

    /** The bearer token of the following requests. */
    private String token = "first";

    @BeforeEach
    void addRoutes() {
        router.add(GET, "/items/{id}", request -> respond(request.getPathId("id")));
        router.addHealthCheck("/healthz", () -> Response.EMPTY_OBJECT);
        router.add(POST, "/length", request -> respond(request.getBodyText().length()));
    }

    @AfterEach
    void stopServer() {
        if (server != null) {
            server.close();
        }
    }

    @Test
    void decodesPathSegmentsAfterSplitting() throws IOException {
        startServer(HttpLimits.DEFAULTS);
        assertThat(get("/items/a%2Fb+c%20%C3%A9%3F")).startsWith("HTTP/1.1 200").endsWith("[\"a/b+c é?\"]");
        assertThat(get("/items/50%25;a%5Cb")).endsWith("[\"50%;a\\\\b\"]");
        assertThat(get("/items/%2E%2E")).endsWith("[\"..\"]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            text/csv                         | true
            TEXT/CSV; charset=utf-8          | true
            application/json, text/csv       | true
            application/json;q=0.5, text/csv | true
            application/json, text/csv;q=0   | false
            application/json, text/csv;q=0.5 | false
            text/csv;q=0                     | false
            text/csv-schema                  | false
            */*                              | false
            """)
    void acceptsAMediaTypeByItsQuality(String header, boolean expected) throws IOException {
        router.add(GET, "/table", request -> respond(request.accepts("text/csv")));
        startServer(HttpLimits.DEFAULTS);

        assertThat(exchange("GET /table HTTP/1.1\r\nAccept: " + header + "\r\n" + CLOSE))
                .contains("\r\n\r\n")
                .endsWith("[" + expected + "]");
    }

    @Test
    void healthCheckIgnoresItsQuery() throws IOException {
        router.addHealthCheck("/alive", () -> Response.EMPTY_OBJECT);
        startServer(HttpLimits.DEFAULTS);

        assertThat(get("/alive?probe=1")).startsWith("HTTP/1.1 200");
    }

    @Test
    void eventStreamTellsAProxyNotToBuffer() {
        assertThat(Response.eventStream(worker -> new CompletableFuture<>()).headers())
                .containsEntry("X-Accel-Buffering", "no");
    }

    @Test
    void reportsErrorsAsJson() throws IOException {
        router.add(GET, "/invalid", request -> CompletableFuture.failedFuture(new InvalidInputException("bad value")));
        router.add(GET, "/private", request -> respond(request.requireCaller()));
        router.add(GET, "/defect", request -> {
            throw new IllegalStateException("internal detail");
        });
        startServer(HttpLimits.DEFAULTS);
        assertThat(get("/items/")).startsWith("HTTP/1.1 404").contains("\"error\":\"not_found\"");
        assertThat(get("/length")).startsWith("HTTP/1.1 405").contains("Allow: POST");
        assertThat(get("/items/%zz")).startsWith("HTTP/1.1 400");
        assertThat(get("/items/" + "x".repeat(5000))).startsWith("HTTP/1.1 400");
        assertThat(get("/invalid")).startsWith("HTTP/1.1 400").contains("\"message\":\"bad value\"");
        assertThat(get("/items/" + "x".repeat(20_000)))
                .startsWith("HTTP/1.1 400")
                .contains("invalid_input");
        assertThat(get("/items/1?a=%zz")).startsWith("HTTP/1.1 400");
        token = "unknown";
        assertThat(post(20_000)).startsWith("HTTP/1.1 401");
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
    void answersDeepPipeline() throws IOException {
        startServer(HttpLimits.DEFAULTS);
        String responses = exchange("GET /items/1 HTTP/1.1\r\n\r\n".repeat(299) + "GET /items/1 HTTP/1.1\r\n" + CLOSE);
        assertThat(Pattern.compile("HTTP/1.1 200").matcher(responses).results()).hasSize(300);
    }

    @Test
    void streamsWithoutChunksToHttp10() throws IOException {
        Queue<String> chunks = new ArrayDeque<>(List.of("first,", "", "second"));
        router.add(
                GET,
                "/export",
                request -> completedFuture(
                        Response.stream("text/csv", worker -> completedFuture(Optional.ofNullable(chunks.poll())))));
        startServer(HttpLimits.DEFAULTS);
        assertThat(exchange("GET /export HTTP/1.0\r\n\r\n")).endsWith("\r\n\r\nfirst,second");
    }

    @Test
    void omitsLastChunkOfFailedStream() throws IOException {
        Queue<String> chunks = new ArrayDeque<>(List.of("first"));
        router.add(
                GET,
                "/export",
                request -> completedFuture(
                        Response.stream("text/csv", worker -> completedFuture(Optional.of(chunks.remove())))));
        startServer(HttpLimits.DEFAULTS);
        assertThat(exchange("GET /export HTTP/1.1\r\n" + CLOSE).strip())
                .contains("Transfer-Encoding: chunked")
                .endsWith("5\r\nfirst");
    }

    @Test
    void limitsStreamsOfEachTokenUntilTheyDisconnect() throws IOException {
        router.add(
                GET,
                "/events",
                request -> completedFuture(Response.eventStream(HttpServerTest::pollUntilDisconnected)));
        startServer(new HttpLimits(10, 10, 3, 1000, LONG_TIMEOUT, LONG_TIMEOUT));
        String request = "GET /events HTTP/1.1\r\n\r\n";
        try (Socket stream = send(request)) {
            assertThat(stream.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");
            assertThat(exchange(request)).startsWith("HTTP/1.1 429").contains("too_many_streams");
            assertThat(get("/items/command")).startsWith("HTTP/1.1 200");
            token = "second";
            assertThat(readStatus(request)).isEqualTo(200);
            assertOperatorAndHealthCheckAreServed();
        }
        token = "first";
        await().until(() -> readStatus(request) == 200);
    }

    @Test
    void evictsIdleUnauthenticatedConnection() throws IOException {
        startServer(new HttpLimits(10, 10, 1, 100, LONG_TIMEOUT, LONG_TIMEOUT));
        token = "unknown";
        try (Socket idle = send("GET /healthz HTTP/1.1\r\n\r\n")) {
            assertThat(idle.getInputStream().read()).isEqualTo('H');
            assertOperatorAndHealthCheckAreServed();
            assertThat(readToEnd(idle)).endsWith("{}");
        }
    }

    @Test
    void detectsAbandonedRequest() throws IOException {
        CompletableFuture<Request> received = addBlockedRoute(new CompletableFuture<>());
        startServer(HttpLimits.DEFAULTS);
        Socket socket = send("POST /blocked HTTP/1.1\r\n\r\n");
        BooleanSupplier isAbandoned = received.join().getOrigin().isAbandoned();
        assertThat(isAbandoned.getAsBoolean()).isFalse();
        socket.close();
        await().until(isAbandoned::getAsBoolean);
    }

    @Test
    void closesConnectionWhoseNextRequestWasDiscarded() throws IOException {
        CompletableFuture<Response> response = new CompletableFuture<>();
        CompletableFuture<Request> received = addBlockedRoute(response);
        startServer(HttpLimits.DEFAULTS);
        try (Socket socket = send("POST /blocked HTTP/1.1\r\n\r\n" + formatPost("/length", 50_000))) {
            assertThat(received.join().getOrigin().isAbandoned().getAsBoolean()).isFalse();
            response.complete(Response.json("done"));
            assertThat(readToEnd(socket)).contains("Connection: close").endsWith("\"done\"");
        }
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
        CompletableFuture<Response> response = new CompletableFuture<>();
        CompletableFuture<Request> received = addBlockedRoute(response);
        startServer(new HttpLimits(50_000, 50_000, 10, 100, LONG_TIMEOUT, LONG_TIMEOUT));
        try (Socket socket = send(formatPost("/blocked", 50_000))) {
            received.join();
            assertThat(readStatus(formatPost("/length", 50_000))).isEqualTo(503);
            assertThat(post(500)).endsWith("[500]");
            token = "operator";
            assertThat(post(50_000)).endsWith("[50000]");
            token = "first";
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
    void refusesConnectionsBeyondTokenLimit() throws IOException {
        startServer(new HttpLimits(10, 10, 1, 100, LONG_TIMEOUT, LONG_TIMEOUT));
        try (Socket socket = send("GET /items/1 HTTP/1.1\r\n\r\n")) {
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            assertThat(exchange("GET /items/2 HTTP/1.1\r\n\r\n"))
                    .startsWith("HTTP/1.1 429")
                    .contains("too_many_connections");
            assertOperatorAndHealthCheckAreServed();
        }
    }

    @Test
    void limitsRequestRate() throws IOException {
        startServer(new HttpLimits(10, 10, 10, 1, LONG_TIMEOUT, LONG_TIMEOUT));
        assertThat(exchange("GET /items/1 HTTP/1.1\r\n\r\n".repeat(100) + "GET /items/1 HTTP/1.1\r\n" + CLOSE))
                .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 429", "Retry-After: 1");
        token = "unknown";
        assertThat(exchange("GET /items/1 HTTP/1.1\r\n\r\n".repeat(100) + "GET /items/1 HTTP/1.1\r\n" + CLOSE))
                .contains("HTTP/1.1 429");
        assertOperatorAndHealthCheckAreServed();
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queriesOfAHandlerStopAfterItsTimeoutOrADisconnection(boolean disconnects) throws IOException {
        CompletableFuture<GridClient> handlerClient = new CompletableFuture<>();
        try (ServerSocket silentNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                GridClient client = GridClient.create(
                        ClientOptions.of(List.of("127.0.0.1:" + silentNode.getLocalPort()), "unused"))) {
            new Gateway(router, client).add(GET, "/query", (request, callerClient) -> {
                handlerClient.complete(callerClient);
                return new CompletableFuture<>();
            });
            startServer(new HttpLimits(10, 10, 10, 100, LONG_TIMEOUT, disconnects ? LONG_TIMEOUT : SHORT_TIMEOUT));

            try (Socket socket = send("GET /query HTTP/1.1\r\n" + CLOSE)) {
                if (disconnects) {
                    socket.shutdownOutput();
                }

                await().untilAsserted(() -> assertThat(
                                handlerClient.join().getQueries().getShard(1))
                        .failsWithin(Duration.ZERO)
                        .withThrowableThat()
                        .withStackTraceContaining("abandoned"));
            }
        }
    }

    @Test
    void handlerWithItsOwnTimeoutIsNotTimedOut() throws IOException {
        router.add(GET, "/export", request -> {
            request.disableTimeout();
            return new CompletableFuture<Response>()
                    .completeOnTimeout(Response.EMPTY_OBJECT, 200, TimeUnit.MILLISECONDS);
        });
        startServer(new HttpLimits(10, 10, 10, 100, LONG_TIMEOUT, Duration.ofMillis(1)));
        assertThat(get("/export")).startsWith("HTTP/1.1 200");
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
    void backlogOfOneTokenDelaysNoOtherCaller() throws IOException {
        CompletableFuture<byte[]> encoding = new CompletableFuture<>();
        AtomicLong requestCount = new AtomicLong();
        router.add(GET, "/costly", request -> {
            requestCount.incrementAndGet();
            return completedFuture(Response.deferred("text/plain", encoding::join));
        });
        startServer(HttpLimits.DEFAULTS);
        String request = "GET /costly HTTP/1.1\r\n" + CLOSE;
        try (Socket first = send(request);
                Socket second = send(request);
                Socket third = send(request)) {
            try {
                await().until(() -> requestCount.get() == 3);
                assertOperatorAndHealthCheckAreServed();
                token = "second";
                assertThat(get("/items/1")).startsWith("HTTP/1.1 200");
            } finally {
                encoding.complete("done".getBytes(UTF_8));
            }
            assertThat(List.of(readToEnd(first), readToEnd(second), readToEnd(third)))
                    .allMatch(text -> text.endsWith("done"));
        }
    }

    @Test
    void countsWhatAStreamedBodyRetainsButAdmitsOne() throws IOException {
        router.add(
                GET,
                "/retaining",
                request -> completedFuture(Response.stream("text/csv", new Response.StreamedBody() {
                    @Override
                    public CompletableFuture<Optional<String>> readChunk(Executor worker) {
                        return pollUntilDisconnected(worker);
                    }

                    @Override
                    public long getRetainedBytes() {
                        return 1L << 30;
                    }
                })));
        startServer(HttpLimits.DEFAULTS);
        String request = "GET /retaining HTTP/1.1\r\n\r\n";
        try (Socket first = send(request)) {
            assertThat(first.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("200");
            assertThat(readStatus(request)).isEqualTo(503);
            assertThat(post(100_000)).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void refusesPlainHttpOffLoopback() {
        InetSocketAddress address = InetSocketAddress.createUnresolved("node.invalid", 0);
        assertThatThrownBy(() -> new HttpServer(
                                router, HttpServerTest::findCaller, HttpLimits.DEFAULTS, new SimpleMeterRegistry())
                        .start(address, null))
                .hasMessageContaining("requires TLS");
    }

    private CompletableFuture<Request> addBlockedRoute(CompletableFuture<Response> response) {
        CompletableFuture<Request> received = new CompletableFuture<>();
        router.add(POST, "/blocked", request -> {
            received.complete(request);
            return response;
        });
        return received;
    }

    private void assertOperatorAndHealthCheckAreServed() throws IOException {
        for (int index = 0; index < 3; index++) {
            token = "operator";
            assertThat(get("/items/limit")).startsWith("HTTP/1.1 200");
            token = "unknown";
            assertThat(get("/healthz")).startsWith("HTTP/1.1 200");
        }
    }

    private static CompletableFuture<Optional<String>> pollUntilDisconnected(Executor worker) {
        return new CompletableFuture<Executor>()
                .completeOnTimeout(worker, 10, TimeUnit.MILLISECONDS)
                .thenComposeAsync(HttpServerTest::pollUntilDisconnected, worker);
    }

    private static CompletableFuture<Response> respond(Object value) {
        return completedFuture(Response.json(List.of(value)));
    }

    private void startServer(HttpLimits limits) throws IOException {
        server = new HttpServer(router, HttpServerTest::findCaller, limits, new SimpleMeterRegistry());
        port = server.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
    }

    /** Every secret but "unknown" is the name of a token. */
    private static CompletableFuture<Optional<Caller>> findCaller(String secret) {
        Role role = secret.equals("operator") ? Role.OPERATOR : Role.AGGREGATOR;
        return completedFuture(
                Optional.of(new Caller(secret, role, List.of())).filter(caller -> !secret.equals("unknown")));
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
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        String headers = "Host: localhost\r\nAuthorization: Bearer " + token + "\r\n";
        socket.getOutputStream()
                .write(request.replaceAll("HTTP/1..\r\n", "$0" + headers).getBytes(UTF_8));
        return socket;
    }

    private static String readToEnd(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
