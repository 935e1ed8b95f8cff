package org.gridmarket.gateway.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.http.UriCompliance.Violation;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** A Jetty server for HTTP/1.1 that answers with a {@link Router}'s handlers, within {@link HttpLimits}. */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_REQUEST_HEAD_BYTES = 12 << 10;

    private final WorkerPool threads = new WorkerPool();
    private final ArrivalEstimator arrivals = new ArrivalEstimator();
    private final Server server;
    private final HttpLimits limits;
    private final Quotas quotas;
    private final ScheduledThreadPoolExecutor timer =
            new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("http-timer", true));

    public HttpServer(Router router, Authenticator authenticator, HttpLimits limits, MeterRegistry registry) {
        this.limits = limits;
        quotas = new Quotas(limits);
        timer.setRemoveOnCancelPolicy(true);
        server = new Server(threads, new ScheduledExecutorScheduler(timer), null);
        server.setHandler(new RouteHandler(
                router, authenticator, limits, quotas, new HttpMetrics(registry), arrivals, new FairExecutor(threads)));
        server.setErrorHandler(RouteHandler::handleProtocolError);
    }

    /**
     * Binds {@code address} and starts to serve.
     *
     * @param sslContext null for plain HTTP, which is allowed on a loopback address only
     * @return the bound port, which the system chooses if that of {@code address} is 0
     */
    public int start(InetSocketAddress address, @Nullable SslContext sslContext) throws IOException {
        if (sslContext == null
                && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
            throw new InvalidInputException(
                    "HTTP address '" + address.getHostString() + "' is not a loopback address, so it requires TLS");
        }
        ServerConnector connector = createConnector(sslContext);
        connector.setHost(address.getAddress().getHostAddress());
        connector.setPort(address.getPort());
        connector.setIdleTimeout(limits.idleTimeout().toMillis());
        connector.setAcceptQueueSize(limits.maxConnections());
        server.addConnector(connector);
        try {
            connector.open();
        } catch (IOException exception) {
            throw new IOException("cannot bind HTTP address " + address + ": " + exception.getCause(), exception);
        }
        LifeCycle.start(server);
        arrivals.startProbing(timer, connector.getSelectorManager().getBean(ManagedSelector.class), threads);
        return connector.getLocalPort();
    }

    /** Closes the listener and every connection. */
    @Override
    public void close() {
        LifeCycle.stop(server);
        timer.shutdownNow();
    }

    private ServerConnector createConnector(@Nullable SslContext sslContext) {
        HttpConfiguration configuration = new HttpConfiguration();
        configuration.setSendServerVersion(false);
        configuration.setRequestHeaderSize(MAX_REQUEST_HEAD_BYTES);
        // The cache is allocated for each connection.
        configuration.setHeaderCacheSize(0);
        // Ids may contain any printable character. No path names a file, and routes match before decoding.
        configuration.setUriCompliance(UriCompliance.DEFAULT.with(
                "IDS",
                Violation.AMBIGUOUS_PATH_SEPARATOR,
                Violation.AMBIGUOUS_PATH_SEGMENT,
                Violation.AMBIGUOUS_PATH_ENCODING,
                Violation.AMBIGUOUS_EMPTY_SEGMENT,
                Violation.SUSPICIOUS_PATH_CHARACTERS));
        HttpConnectionFactory http = new HttpConnectionFactory(configuration);
        http.addEventListener(quotas);
        http.addEventListener(arrivals);
        ConnectionFactory[] protocols = {http};
        if (sslContext != null) {
            // A load balancer forwards its own name in the Host header.
            configuration.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
            protocols = new ConnectionFactory[] {new NativeTlsConnectionFactory(sslContext), http};
        }
        return new ServerConnector(server, /* acceptors= */ 0, /* selectors= */ 1, protocols);
    }
}
