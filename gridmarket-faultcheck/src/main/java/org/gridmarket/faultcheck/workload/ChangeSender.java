package org.gridmarket.faultcheck.workload;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Observation.Outcome;
import org.gridmarket.faultcheck.history.Recorder;
import org.jspecify.annotations.Nullable;

/** Sends an operator's changes over HTTP, with no idempotency key, each attempt through a random node. An attempt that needs a version, and half of the others, first read one for If-Match. Thread-safe. */
final class ChangeSender {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final long RETRY_DELAY_MILLIS = 100;
    private static final Set<Integer> REFUSAL_STATUSES = Set.of(
            HttpURLConnection.HTTP_BAD_REQUEST,
            HttpURLConnection.HTTP_NOT_FOUND,
            HttpURLConnection.HTTP_CONFLICT,
            HttpURLConnection.HTTP_PRECON_FAILED);
    private static final Duration VERSION_TIMEOUT = Duration.ofSeconds(2);

    private final ClusterFile cluster;
    private final Recorder recorder;
    private final HttpClient httpClient;
    private final AtomicLong lastCallId = new AtomicLong();

    ChangeSender(ClusterFile cluster, Recorder recorder) {
        this.cluster = cluster;
        this.recorder = recorder;
        httpClient = cluster.createHttpClientBuilder().build();
    }

    /**
     * Retries until a node acknowledges or refuses {@code change}. Half of the attempts that get no answer in 0.5 to 2 s are
     * closed, and the others stay open beside the retry.
     */
    Outcome applyChange(Change change, Random random)
            throws InterruptedException, ExecutionException, TimeoutException {
        long deadlineNanos = System.nanoTime() + Workload.CLIENT_TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            Duration timeout = Duration.ofMillis(random.nextLong(500, 2000));
            Outcome outcome = startAttempt(change, random.nextBoolean() ? timeout : Workload.CLIENT_TIMEOUT, random)
                    .copy()
                    .completeOnTimeout(Outcome.UNKNOWN, timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .get();
            if (outcome != Outcome.UNKNOWN) {
                return outcome;
            }
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
        throw new TimeoutException("no node answered " + change + " in " + Workload.CLIENT_TIMEOUT.toSeconds() + " s");
    }

    /** Starts one attempt, and does not wait for its answer. */
    CompletableFuture<Outcome> startAttempt(Change change, Random random) {
        return startAttempt(change, Workload.CLIENT_TIMEOUT, random);
    }

    private CompletableFuture<Outcome> startAttempt(Change change, Duration timeout, Random random) {
        ClusterFile.Node node = drawNode(random);
        if (!change.needsVersion() && (change.values().isEmpty() || random.nextBoolean())) {
            return sendAttempt(change, node, null, timeout);
        }
        // Another node serves the read, so that calls still reach a node that is stopped or cut off.
        return httpClient
                .sendAsync(
                        createRequest(drawNode(random), change.versionPath(), VERSION_TIMEOUT)
                                .build(),
                        HttpResponse.BodyHandlers.discarding())
                .handle((response, failure) ->
                        failure == null ? response.headers().firstValue("ETag") : Optional.<String>empty())
                .thenCompose(version -> version.isPresent()
                        ? sendAttempt(change, node, version.get(), timeout)
                        : CompletableFuture.completedFuture(Outcome.UNKNOWN));
    }

    private ClusterFile.Node drawNode(Random random) {
        return cluster.nodes().get(random.nextInt(cluster.nodes().size()));
    }

    private HttpRequest.Builder createRequest(ClusterFile.Node node, String path, Duration timeout) {
        return HttpRequest.newBuilder(URI.create(node.httpUrl() + path))
                .headers("Authorization", "Bearer " + cluster.operatorToken(), "Content-Type", "application/json")
                .timeout(timeout);
    }

    private CompletableFuture<Outcome> sendAttempt(
            Change change, ClusterFile.Node node, @Nullable String version, Duration timeout) {
        Observation.ChangeSent call = new Observation.ChangeSent(
                lastCallId.incrementAndGet(), node.id(), change.path(), change.values(), System.nanoTime());
        recorder.addObservation(call);
        HttpRequest.Builder request =
                createRequest(node, change.path(), timeout).method(change.method(), createBody(change, call));
        if (version != null) {
            request.header("If-Match", version);
        }
        return httpClient
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .handle((response, failure) -> {
                    Outcome outcome = failure == null ? getOutcome(response.statusCode()) : Outcome.UNKNOWN;
                    String detail = failure == null
                            ? response.statusCode() + " " + response.body().strip()
                            : failure.toString();
                    // A successful response can hold a token's secret.
                    recorder.addObservation(new Observation.ChangeEnded(
                            call, outcome, outcome == Outcome.ACKNOWLEDGED ? "" : detail, System.nanoTime()));
                    return outcome;
                });
    }

    /** A connection or its TLS handshake can take long, so the call starts only when the client reads its body. */
    private BodyPublisher createBody(Change change, Observation.ChangeSent call) {
        if (change.body().isEmpty()) {
            return BodyPublishers.noBody();
        }
        BodyPublisher json =
                BodyPublishers.ofString(MAPPER.valueToTree(change.body()).toString());
        return BodyPublishers.fromPublisher(
                subscriber -> {
                    json.subscribe(subscriber);
                    Observation transmitted = new Observation.ChangeTransmitted(call, System.nanoTime());
                    // The client writes the body after this returns, so the recorder's lock must not block this thread.
                    ForkJoinPool.commonPool().execute(() -> recorder.addObservation(transmitted));
                },
                json.contentLength());
    }

    private static Outcome getOutcome(int status) {
        if (status == HttpURLConnection.HTTP_OK) {
            return Outcome.ACKNOWLEDGED;
        }
        return REFUSAL_STATUSES.contains(status) ? Outcome.REFUSED : Outcome.UNKNOWN;
    }
}
