package org.gridmarket.server.security;

import io.grpc.netty.GrpcSslContexts;
import io.grpc.util.CertificateUtils;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import javax.net.ssl.SSLException;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.replication.transport.TransportConfig;
import org.gridmarket.server.security.CertificateAuthority.Credentials;

/**
 * A node's PEM files and the TLS contexts built from them. Netty uses BoringSSL where its native library loads, and the
 * JDK's implementation elsewhere.
 */
public final class NodeTls {
    private final Path authorityCertificateFile;
    private final Path certificateFile;
    private final Path privateKeyFile;

    public NodeTls(Path directory) {
        authorityCertificateFile = directory.resolve("ca.pem");
        certificateFile = directory.resolve("node.pem");
        privateKeyFile = directory.resolve("node.key");
    }

    public void writeFiles(String authorityCertificatePem, Credentials credentials) throws IOException {
        DurableFiles.writePrivateFile(authorityCertificateFile, authorityCertificatePem);
        DurableFiles.writePrivateFile(certificateFile, credentials.certificatePem());
        DurableFiles.writePrivateFile(privateKeyFile, credentials.privateKeyPem());
    }

    public boolean hasFiles() {
        return Files.exists(certificateFile) && Files.exists(privateKeyFile);
    }

    public Path getAuthorityCertificateFile() {
        return authorityCertificateFile;
    }

    public Map<String, Instant> readExpiryTimes() {
        return Map.of(
                "node", readCertificates(certificateFile)[0].getNotAfter().toInstant(),
                "authority",
                        readCertificates(authorityCertificateFile)[0]
                                .getNotAfter()
                                .toInstant());
    }

    public SslContext createHttpContext() throws SSLException {
        return startServerContext().build();
    }

    public SslContext createGrpcContext() throws SSLException {
        return GrpcSslContexts.configure(startServerContext()).build();
    }

    /** Returns contexts in which both ends present a certificate of the cluster's authority. */
    public TransportConfig.Tls createPeerContexts() throws SSLException {
        return new TransportConfig.Tls(
                startServerContext()
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols("TLSv1.3")
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(readPrivateKey(), readCertificates(certificateFile))
                        .trustManager(authorityCertificateFile.toFile())
                        .endpointIdentificationAlgorithm("HTTPS")
                        .protocols("TLSv1.3")
                        .build());
    }

    /** Netty's own reader would load and verify Bouncy Castle, which is a fifth of a node's start-up time. */
    private PrivateKey readPrivateKey() {
        try (InputStream input = Files.newInputStream(privateKeyFile)) {
            return CertificateUtils.getPrivateKey(input);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException exception) {
            throw new InvalidInputException(privateKeyFile + ": cannot read a PKCS #8 key: " + exception, exception);
        }
    }

    private static X509Certificate[] readCertificates(Path certificateFile) {
        try (InputStream input = Files.newInputStream(certificateFile)) {
            return CertificateUtils.getX509Certificates(input);
        } catch (IOException | GeneralSecurityException exception) {
            throw new InvalidInputException(certificateFile + ": cannot read a certificate: " + exception, exception);
        }
    }

    private SslContextBuilder startServerContext() {
        try {
            return SslContextBuilder.forServer(readPrivateKey(), readCertificates(certificateFile))
                    .trustManager(authorityCertificateFile.toFile())
                    .protocols("TLSv1.3", "TLSv1.2");
        } catch (IllegalArgumentException exception) {
            throw new InvalidInputException("cannot configure TLS: " + exception.getMessage(), exception);
        }
    }
}
