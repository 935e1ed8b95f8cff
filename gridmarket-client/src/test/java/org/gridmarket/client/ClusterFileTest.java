package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
    @TempDir
    Path directory;

    @Test
    void readsItsOwnJson() throws IOException {
        Path path = directory.resolve(ClusterFile.FILE_NAME);
        ClusterFile cluster = new ClusterFile(
                "secret",
                null,
                List.of(
                        new ClusterFile.Node(
                                "n1", 12L, "http://127.0.0.1:1", "127.0.0.1:2", "data", List.of("java", "node")),
                        new ClusterFile.Node("n2", null, "http://127.0.0.1:3", "127.0.0.1:4", null, List.of())));

        Files.writeString(path, cluster.toJson());

        assertThat(ClusterFile.read(path)).isEqualTo(cluster);
        assertThat(cluster.toString()).doesNotContain("secret");
    }

    @Test
    void namesTheFileLineAndMissingField() throws IOException {
        Path path = Files.writeString(
                directory.resolve(ClusterFile.FILE_NAME), "{\"operatorToken\": \"t\",\n\"nodes\": [{\"id\": \"n1\"}]}");

        assertThatThrownBy(() -> ClusterFile.read(path))
                .isInstanceOf(InvalidInputException.class)
                .hasMessage(path + ", line 2: field 'httpUrl' is missing");
    }

    @Test
    void rejectsABadAddressOrCertificateBeforeConnecting() {
        assertThatThrownBy(() -> ClientOptions.of(List.of("http://127.0.0.1:1"), "t"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("is not host:port");
        assertThatThrownBy(() -> GridClient.create(
                        ClientOptions.of(List.of("127.0.0.1:1"), "t").withCaCertificate("text")))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("not a PEM certificate");
    }
}
