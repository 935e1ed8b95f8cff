package org.gridmarket.gateway.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** Gives Jetty the TLS engines of Netty, which use BoringSSL. The JDK's handshake is slow; see journal/http-server.md. */
final class NativeTlsConnectionFactory extends SslConnectionFactory {
    NativeTlsConnectionFactory(SslContext context) {
        super(new EngineFactory(context), HttpVersion.HTTP_1_1.asString());
        addEventListener(new Connection.Listener() {
            @Override
            public void onClosed(Connection connection) {
                ReferenceCountUtil.release(((SslConnection) connection).getSSLEngine());
            }
        });
    }

    private static final class EngineFactory extends SslContextFactory.Server {
        private final SslContext context;

        EngineFactory(SslContext context) {
            this.context = context;
        }

        /** Loads no key store or JDK context. */
        @Override
        protected void doStart() {}

        @Override
        public SSLEngine newSSLEngine() {
            return context.newEngine(ByteBufAllocator.DEFAULT);
        }

        @Override
        public SSLEngine newSSLEngine(InetSocketAddress remoteAddress) {
            return newSSLEngine();
        }
    }
}
