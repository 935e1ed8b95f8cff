package org.gridmarket.replication.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import org.gridmarket.replication.Conditions;
import org.gridmarket.replication.TestTransports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeTransportTest {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final ByteString PAYLOAD = ByteString.copyFromUtf8("payload");

    private final TestTransports transports = new TestTransports();

    @AfterEach
    void closeTransports() {
        transports.close();
    }

    @Test
    void deliversMessagesAndRequestsInOrder() throws IOException {
        NodeTransport sender = startEchoNode("a", null);
        List<String> received = new CopyOnWriteArrayList<>();
        startEchoNode("b", null)
                .setMessageHandler(
                        ChannelType.SHARD, (senderId, payload) -> received.add(senderId + payload.toStringUtf8()));
        byte[] large = new byte[3 << 20];
        new Random(1).nextBytes(large);

        for (int i = 0; i < 100; i++) {
            assertThat(sender.sendMessage("b", ChannelType.SHARD, ByteString.copyFromUtf8("-" + i)))
                    .isTrue();
        }
        ByteString response = sender.sendRequest("b", ChannelType.CONTROL, ByteString.copyFrom(large), REQUEST_TIMEOUT)
                .join();

        assertThat(response).isEqualTo(ByteString.copyFrom(large));
        assertThat(received)
                .isEqualTo(IntStream.range(0, 100).mapToObj(i -> "a-" + i).toList());
    }

    @Test
    void reportsEachKindOfFailedRequest() throws IOException {
        NodeTransport sender = startEchoNode("a", null);
        startEchoNode("b", null).setRequestHandler(ChannelType.SHARD, (senderId, payload) -> new CompletableFuture<>());
        ByteString oversized = ByteString.copyFrom(new byte[NodeTransport.MAX_PAYLOAD_BYTES + 1]);

        assertThatThrownBy(sender.sendRequest("b", ChannelType.SHARD, PAYLOAD, Duration.ofMillis(20))::join)
                .hasCauseInstanceOf(TimeoutException.class);
        assertThatThrownBy(sender.sendRequest("b", ChannelType.RAFT, PAYLOAD, REQUEST_TIMEOUT)::join)
                .hasMessageContaining("no handler for channel RAFT");
        assertThatThrownBy(requestEcho(sender, "unknown")::join).hasMessageContaining("no address for node unknown");
        assertThatThrownBy(() -> sender.sendMessage("b", ChannelType.SHARD, oversized))
                .hasMessageContaining("the limit is");
        assertThat(requestEcho(sender, "b").join()).isEqualTo(PAYLOAD);
    }

    @Test
    void rejectsWrongClusterIdAndNodeId() throws IOException {
        transports.addresses.put("c", startEchoNode("b", null).getLocalAddress());

        assertThatThrownBy(requestEcho(transports.startTransport("other", "x", null), "b")::join)
                .hasMessageContaining("cluster=test");
        assertThatThrownBy(requestEcho(startEchoNode("a", null), "c")::join).hasMessageContaining("receiver=b");
    }

    @Test
    void reconnectsToRestartedPeer() throws IOException {
        NodeTransport sender = startEchoNode("a", null);
        NodeTransport receiver = startEchoNode("b", null);
        requestEcho(sender, "b").join();
        receiver.close();
        assertThatThrownBy(requestEcho(sender, "b")::join).hasCauseInstanceOf(IOException.class);

        startEchoNode("b", null);

        Conditions.waitUntil(
                () -> "an echo",
                () -> PAYLOAD.equals(
                        requestEcho(sender, "b").exceptionally(error -> null).join()));
    }

    @Test
    void boundsTheQueueToSilentPeerAndThenClosesTheConnection() throws IOException {
        try (ServerSocket silentPeer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            transports.addresses.put("b", (InetSocketAddress) silentPeer.getLocalSocketAddress());
            NodeTransport sender = startEchoNode("a", null);
            CompletableFuture<ByteString> request = requestEcho(sender, "b");
            ByteString mebibyte = ByteString.copyFrom(new byte[1 << 20]);

            long acceptedCount = IntStream.range(0, 200)
                    .filter(i -> sender.sendMessage("b", ChannelType.SHARD, mebibyte))
                    .count();

            assertThat(acceptedCount).isBetween(63L, 100L);
            assertThatThrownBy(request::join).hasMessageContaining("nothing received");
        }
    }

    @Test
    void rejectsFrameWithDamagedPayload() {
        ByteBuf buffer = Unpooled.buffer();
        new Frame(Frame.Kind.MESSAGE, ChannelType.SHARD, 0, PAYLOAD).encode(buffer);
        buffer.setByte(Frame.OVERHEAD_BYTES, 0).skipBytes(Integer.BYTES);

        assertThatThrownBy(() -> Frame.decode(buffer)).hasMessageContaining("checksum");
    }

    @Test
    void mutualTlsRequiresCertificateOfTheClusterAuthority() throws Exception {
        X509Bundle authority = createAuthority();
        startEchoNode("b", createTls("b", authority, authority));

        assertThat(requestEcho(startEchoNode("a", createTls("a", authority, authority)), "b")
                        .join())
                .isEqualTo(PAYLOAD);
        assertThatThrownBy(requestEcho(startEchoNode("c", createTls("c", createAuthority(), authority)), "b")::join)
                .hasCauseInstanceOf(IOException.class);
        assertThatThrownBy(requestEcho(startEchoNode("d", null), "b")::join).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void mutualTlsRequiresCertificateOfTheNamedNodeAtBothEnds() throws Exception {
        X509Bundle authority = createAuthority();
        NodeTransport correct = startEchoNode("a", createTls("a", authority, authority));
        NodeTransport misconfigured = startEchoNode("b", createTls("c", authority, authority));

        assertThatThrownBy(requestEcho(misconfigured, "a")::join).hasMessageContaining("does not belong to node b");
        assertThatThrownBy(requestEcho(correct, "b")::join).hasMessageContaining("does not belong to node b");
    }

    private static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private static TransportConfig.Tls createTls(String nodeId, X509Bundle issuer, X509Bundle trusted)
            throws Exception {
        KeyManagerFactory keys = new CertificateBuilder()
                .subject("CN=" + nodeId + ",O=test")
                .addSanDnsName("localhost")
                .addSanIpAddress(InetAddress.getLoopbackAddress())
                .buildIssuedBy(issuer)
                .toKeyManagerFactory();
        return new TransportConfig.Tls(
                SslContextBuilder.forServer(keys)
                        .trustManager(trusted.getCertificate())
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(keys)
                        .trustManager(trusted.getCertificate())
                        .build());
    }

    private NodeTransport startEchoNode(String nodeId, TransportConfig.Tls tls) throws IOException {
        NodeTransport transport = transports.startTransport("test", nodeId, tls);
        transport.setRequestHandler(
                ChannelType.CONTROL, (senderId, payload) -> CompletableFuture.completedFuture(payload));
        return transport;
    }

    private static CompletableFuture<ByteString> requestEcho(NodeTransport sender, String nodeId) {
        return sender.sendRequest(nodeId, ChannelType.CONTROL, PAYLOAD, REQUEST_TIMEOUT);
    }
}
