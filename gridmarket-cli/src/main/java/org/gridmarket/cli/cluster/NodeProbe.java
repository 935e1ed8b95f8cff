package org.gridmarket.cli.cluster;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.Futures;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** Finds a node that serves HTTP. */
public final class NodeProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(45);

    /** A node that has not responded by then may be stopped, so the next one is probed too. */
    private static final long PROBE_INTERVAL_MILLIS = 300;

    private NodeProbe() {}

    /** Returns the HTTP address of a node, preferably the first. The kernel accepts connections for a stopped node too, so only a response shows that a node runs. */
    public static String findRespondingUrl(ClusterFile cluster, HttpClient httpClient)
            throws IOException, InterruptedException {
        List<String> nodeUrls = new ArrayList<>(Lists.transform(cluster.nodes(), ClusterFile.Node::httpUrl));
        // Nodes are often listed by site, and all nodes of a site fail together.
        Collections.shuffle(nodeUrls.subList(Math.min(1, nodeUrls.size()), nodeUrls.size()));
        record Probe(String url, @Nullable Throwable failure) {}
        BlockingQueue<Probe> completed = new LinkedBlockingQueue<>();
        List<CompletableFuture<?>> started = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        while (failures.size() < nodeUrls.size()) {
            if (started.size() < nodeUrls.size()) {
                String url = nodeUrls.get(started.size());
                started.add(httpClient
                        .sendAsync(createProbeRequest(url), HttpResponse.BodyHandlers.discarding())
                        .whenComplete((response, failure) -> completed.add(new Probe(url, failure))));
            }
            Probe probe = completed.poll(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            if (probe != null) {
                if (probe.failure() == null) {
                    return probe.url();
                }
                failures.add(probe.url() + " (" + Futures.unwrap(probe.failure()) + ")");
            }
        }
        throw new IOException("no node responds: " + String.join(", ", failures));
    }

    private static HttpRequest createProbeRequest(String url) {
        try {
            return HttpRequest.newBuilder(URI.create(url + "/healthz"))
                    .timeout(TIMEOUT)
                    .build();
        } catch (IllegalArgumentException exception) {
            throw new InvalidInputException(
                    "httpUrl '" + url + "' is invalid: expected a URL such as https://a.example:7400", exception);
        }
    }
}
