package org.gridmarket.client;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}: how to reach a cluster, and how to restart its local nodes.
 *
 * @param operatorToken empty in a copy for a caller that has its own token
 * @param caCertificate the PEM text of the certificate that signed the nodes' certificates; null for plain connections
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonIgnoreProperties(ignoreUnknown = true)
public record ClusterFile(String operatorToken, @Nullable String caCertificate, List<Node> nodes) {
    public static final String FILE_NAME = "cluster.json";

    private static final ObjectMapper MAPPER = new ObjectMapper();

    /**
     * One node. Only a node on this machine has a {@code pid}, a {@code dataDirectory} and a {@code command}.
     *
     * @param grpcAddress host:port
     * @param command the argv that starts the node again
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Node(
            String id,
            @Nullable Long pid,
            String httpUrl,
            String grpcAddress,
            @Nullable String dataDirectory,
            List<String> command) {
        public Node {
            checkPresent("id", id);
            checkPresent("httpUrl", httpUrl);
            checkPresent("grpcAddress", grpcAddress);
            command = List.copyOf(Objects.requireNonNullElse(command, List.of()));
        }

        public Node withPid(@Nullable Long newPid) {
            return new Node(id, newPid, httpUrl, grpcAddress, dataDirectory, command);
        }
    }

    public ClusterFile {
        operatorToken = Objects.requireNonNullElse(operatorToken, "");
        checkPresent("nodes", nodes);
        nodes = List.copyOf(nodes);
    }

    /** Throws {@link InvalidInputException} if the file is missing, unreadable or malformed. */
    public static ClusterFile read(Path path) {
        try {
            ClusterFile file = MAPPER.readValue(Files.readAllBytes(path), ClusterFile.class);
            if (file == null) {
                throw new InvalidInputException(path + ": expected a JSON object, found null");
            }
            return file;
        } catch (NoSuchFileException exception) {
            throw new InvalidInputException(path + ": the file does not exist", exception);
        } catch (JsonProcessingException exception) {
            String line = exception.getLocation() == null
                    ? ""
                    : ", line " + exception.getLocation().getLineNr();
            String problem = exception.getCause() instanceof InvalidInputException cause
                    ? cause.getMessage()
                    : exception.getOriginalMessage();
            throw new InvalidInputException(path + line + ": " + problem, exception);
        } catch (IOException exception) {
            throw new InvalidInputException(path + ": cannot read the file: " + exception, exception);
        }
    }

    /** Returns the text that {@link #read} accepts. It holds the operator's token. */
    public String toJson() {
        return MAPPER.valueToTree(this).toPrettyString() + "\n";
    }

    /** Returns a builder of HTTP clients that trust this cluster's certificate authority. */
    public HttpClient.Builder createHttpClientBuilder() {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        return caCertificate == null ? builder : builder.sslContext(createSslContext(caCertificate));
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "ClusterFile" + nodes;
    }

    private static void checkPresent(String field, @Nullable Object value) {
        if (value == null) {
            throw new InvalidInputException("field '" + field + "' is missing");
        }
    }

    private static SSLContext createSslContext(String caCertificatePem) {
        try {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            trustStore.setCertificateEntry(
                    "ca",
                    CertificateFactory.getInstance("X.509")
                            .generateCertificate(
                                    new ByteArrayInputStream(caCertificatePem.getBytes(StandardCharsets.UTF_8))));
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException exception) {
            throw new InvalidInputException(
                    FILE_NAME + ": caCertificate is invalid: " + exception.getMessage(), exception);
        }
    }
}
