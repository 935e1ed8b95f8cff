package org.gridmarket.replication.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of a TCP connection: framing, and a bounded write queue that is flushed once per event loop iteration. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed Netty operation closes the channel.
abstract class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int PROTOCOL_VERSION = 1;
    private static final long MAX_QUEUED_BYTES = 2L * NodeTransport.MAX_PAYLOAD_BYTES;
    private static final int MAX_READ_BYTES = 256 << 10;

    final Channel channel;

    private final Queue<Frame> writeQueue = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    /** Starts as true, so that frames accumulate until the subclass calls {@link #flushQueue} for the first time. */
    private final AtomicBoolean flushScheduled = new AtomicBoolean(true);

    Connection(Channel channel) {
        this.channel = channel;
    }

    /** Returns the part of a handshake that both ends must agree on. The sender's node id follows it. */
    static String formatHandshakePrefix(String clusterId, String receiverId) {
        return "protocol=" + PROTOCOL_VERSION + " cluster=" + clusterId + " receiver=" + receiverId + " sender=";
    }

    abstract void handleFrame(Frame frame) throws IOException;

    final void installPipeline(@Nullable SslHandler sslHandler) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, MAX_READ_BYTES));
        if (sslHandler != null) {
            channel.pipeline().addLast(sslHandler);
        }
        int maxFrameBytes = Frame.OVERHEAD_BYTES + NodeTransport.MAX_PAYLOAD_BYTES;
        channel.pipeline()
                .addLast(new LengthFieldBasedFrameDecoder(maxFrameBytes, 0, Integer.BYTES, 0, Integer.BYTES), this);
    }

    /** With TLS, throws unless the common name of the peer's certificate is {@code nodeId}. */
    final void checkPeerCertificate(String nodeId) throws IOException {
        SslHandler sslHandler = channel.pipeline().get(SslHandler.class);
        if (sslHandler == null) {
            return;
        }
        String subject = sslHandler.engine().getSession().getPeerPrincipal().getName();
        try {
            if (!new LdapName(subject).getRdns().contains(new Rdn("CN", nodeId))) {
                throw new IOException("the certificate of '" + subject + "' does not belong to node " + nodeId);
            }
        } catch (InvalidNameException e) {
            throw new IOException("cannot parse the certificate subject '" + subject + "'", e);
        }
    }

    /** Queues a frame from any thread. Returns false if the queue is full. */
    final boolean enqueueFrame(Frame frame) {
        if (queuedBytes.addAndGet(frame.getSizeBytes()) > MAX_QUEUED_BYTES) {
            queuedBytes.addAndGet(-frame.getSizeBytes());
            return false;
        }
        writeQueue.add(frame);
        if (flushScheduled.compareAndSet(false, true)) {
            try {
                channel.eventLoop().execute(this::flushQueue);
            } catch (RejectedExecutionException eventLoopShutDown) {
                return false;
            }
        }
        return true;
    }

    final void flushQueue() {
        flushScheduled.set(false);
        for (Frame frame = writeQueue.poll(); frame != null; frame = writeQueue.poll()) {
            writeFrame(frame);
        }
        channel.flush();
    }

    void writeFrame(Frame frame) {
        int sizeBytes = frame.getSizeBytes();
        ByteBuf buffer = channel.alloc().ioBuffer(sizeBytes);
        frame.encode(buffer);
        channel.write(buffer).addListener(written -> queuedBytes.addAndGet(-sizeBytes));
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf buffer) throws IOException {
        handleFrame(Frame.decode(buffer));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing connection {}", channel, cause);
        channel.close();
    }
}
