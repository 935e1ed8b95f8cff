package org.gridmarket.replication.rejoin;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.proto.ProbeRequest;
import org.gridmarket.replication.proto.SnapshotInquiry;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests reports from the peers of one replica. Its nonce ties each report to a request made after its creation. */
public final class PeerProber {
    private static final Logger LOG = LoggerFactory.getLogger(PeerProber.class);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final NodeTransport transport;
    private final ProbeRequest request;
    private final Map<String, String> lastFailures = new HashMap<>();

    public PeerProber(NodeTransport transport, String groupId) {
        this.transport = transport;
        this.request = ProbeRequest.newBuilder()
                .setGroupId(groupId)
                .setNonce(RANDOM.nextLong())
                .build();
    }

    public CompletableFuture<ProbeReport> requestReport(String peerId) {
        return sendProbe(peerId, request);
    }

    /** Also asks what the entries after {@code baseIndex} have cost. */
    public CompletableFuture<ProbeReport> requestReport(String peerId, long baseIndex) {
        return sendProbe(peerId, request.toBuilder().setBaseIndex(baseIndex).build());
    }

    public CompletableFuture<ProbeReport> requestSnapshot(String peerId, SnapshotInquiry inquiry) {
        return sendProbe(peerId, request.toBuilder().setSnapshotInquiry(inquiry).build());
    }

    private CompletableFuture<ProbeReport> sendProbe(String peerId, ProbeRequest probe) {
        return transport
                .sendRequest(peerId, ChannelType.REJOIN, probe.toByteString(), PROBE_TIMEOUT)
                .thenApply(this::parseReport);
    }

    /**
     * Probes the newest known members and {@code hintedMembers}, and waits for all of them or for {@code cancellation}.
     * Waiting for all lets a hinted peer reveal a newer membership before the reports are judged.
     */
    public void collectReports(
            PeerLogStates reports, Collection<String> hintedMembers, CompletableFuture<?> cancellation) {
        ProbeRequest probe = request.toBuilder()
                .setSenderId(transport.getNodeId())
                .setSenderTerm(reports.getOwnTerm())
                .build();
        Map<String, CompletableFuture<ProbeReport>> responses = Stream.concat(
                        reports.listMembers().stream(), hintedMembers.stream())
                .distinct()
                .filter(peerId -> !peerId.isEmpty() && !peerId.equals(transport.getNodeId()))
                .collect(Collectors.toMap(peerId -> peerId, peerId -> sendProbe(peerId, probe)));
        responses.forEach((peerId, response) -> {
            try {
                if (CompletableFuture.anyOf(response, cancellation).join() instanceof ProbeReport report) {
                    reports.addReport(peerId, report);
                }
            } catch (CompletionException e) {
                logFailure(peerId, String.valueOf(e.getCause()));
            }
        });
    }

    private void logFailure(String peerId, String failure) {
        if (!failure.equals(lastFailures.put(peerId, failure))) {
            LOG.info("No rejoin report for group {} from node {}: {}", request.getGroupId(), peerId, failure);
        }
    }

    private ProbeReport parseReport(ByteString response) {
        try {
            ProbeReport report = ProbeReport.parseFrom(response);
            if (report.getNonce() != request.getNonce()) {
                throw new IOException("expected nonce " + request.getNonce() + ", but received " + report.getNonce());
            }
            return report;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
