package org.gridmarket.faultcheck.injection;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A TCP proxy on each directed link between the nodes. A blocked direction holds its bytes without closing anything, and
 * delivers them late if the connection is still open when it heals, as retransmission would.
 */
final class PeerNetwork implements Closeable {
    private record Link(String senderId, String receiverId) {
        @SuppressWarnings("ArgumentSelectionDefectChecker") // The swap is the purpose.
        Link reverse() {
            return new Link(receiverId, senderId);
        }
    }

    private final Set<Link> blockedLinks = new HashSet<>();
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final Map<Socket, Link> linksBySocket = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    /** Returns the port through which {@code senderId} reaches {@code receiverPort}. */
    int openProxy(String senderId, String receiverId, int receiverPort) throws IOException {
        ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        listeners.add(listener);
        threads.execute(() -> {
            while (!listener.isClosed()) {
                acceptConnection(listener, new Link(senderId, receiverId), receiverPort);
            }
        });
        return listener.getLocalPort();
    }

    synchronized void blockLinks(Collection<String> senderIds, Collection<String> receiverIds) {
        senderIds.forEach(
                senderId -> receiverIds.forEach(receiverId -> blockedLinks.add(new Link(senderId, receiverId))));
    }

    synchronized void blockBothWays(Collection<String> firstIds, Collection<String> secondIds) {
        blockLinks(firstIds, secondIds);
        blockLinks(secondIds, firstIds);
    }

    /** Unblocks the links that have both ends in {@code nodeIds}. */
    synchronized void healLinks(Collection<String> nodeIds) {
        blockedLinks.removeIf(link -> nodeIds.contains(link.senderId()) && nodeIds.contains(link.receiverId()));
        notifyAll();
    }

    void closeConnections(String nodeId) throws IOException {
        for (Map.Entry<Socket, Link> entry : Map.copyOf(linksBySocket).entrySet()) {
            if (entry.getValue().senderId().equals(nodeId)) {
                entry.getKey().close();
            }
        }
    }

    private void acceptConnection(ServerSocket listener, Link link, int receiverPort) {
        try {
            Socket sender = listener.accept();
            threads.execute(() -> {
                try (sender;
                        Socket receiver = new Socket(InetAddress.getLoopbackAddress(), receiverPort)) {
                    threads.execute(() -> copyBytes(receiver, sender, link.reverse()));
                    copyBytes(sender, receiver, link);
                } catch (IOException e) {
                    // The receiver is not running.
                }
            });
        } catch (IOException e) {
            // The network was closed.
        }
    }

    private void copyBytes(Socket source, Socket destination, Link link) {
        linksBySocket.put(source, link);
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            byte[] buffer = new byte[1 << 16];
            for (int length = 0; length >= 0; ) {
                destination.getOutputStream().write(buffer, 0, length);
                length = source.getInputStream().read(buffer);
                awaitUnblocked(link);
            }
        } catch (IOException | InterruptedException e) {
            // Either end, or the network, was closed.
        } finally {
            linksBySocket.remove(source);
        }
    }

    private synchronized void awaitUnblocked(Link link) throws InterruptedException {
        while (blockedLinks.contains(link)) {
            wait();
        }
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        threads.shutdownNow();
    }
}
