package org.gridmarket.replication;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** A loopback TCP proxy for one directed link between test nodes. Closing it cuts its connections. */
final class LinkProxy implements Closeable {
    private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Supplier<InetSocketAddress> target;

    LinkProxy(Supplier<InetSocketAddress> target) throws IOException {
        this.target = target;
        threads.execute(this::acceptConnections);
    }

    InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            try {
                forwardConnection(listener.accept());
            } catch (IOException e) {
                // The proxy was closed or the target has stopped.
            }
        }
    }

    private synchronized void forwardConnection(Socket client) throws IOException {
        InetSocketAddress address = target.get();
        if (address == null || listener.isClosed()) {
            client.close();
            return;
        }
        sockets.add(client);
        Socket server = new Socket(address.getAddress(), address.getPort());
        sockets.add(server);
        threads.execute(() -> copyBytes(client, server));
        threads.execute(() -> copyBytes(server, client));
    }

    private static void copyBytes(Socket source, Socket destination) {
        try (source;
                destination) {
            destination.setTcpNoDelay(true);
            source.getInputStream().transferTo(destination.getOutputStream());
        } catch (IOException e) {
            // Either end closed the connection.
        }
    }

    @Override
    public synchronized void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        threads.shutdown();
    }
}
